# mark-6: A field that was in `retired` was not held to its conversion

2027-01-10 · deploys · current

**Who found it.** A model that wrote none of the code, on real nodes, with no fault.

**How it showed.** A retired map was taken up again with unsigned keys, by an upgrade that forgot them. The chest of floor 3 was then on floor 9223372036854775811.

**Cause.** `unconverted` skipped every name in `retired`, also if the build had that field.

**Fix.** It skips a name only if the build lacks the field. Whether a value is read whole is now asked of the census, since a comparison of names by depth let a dropped member hide behind a new namesake. A `Presence` now says how it reads its cells; that was found by reading, and has no test.

**Tests.** `let_in_builds::a_field_that_was_once_retired_is_held_to_its_conversion` in the `api` tests, and the check `field_that_was_once_retired_is_still_held_to_its_conversion`. `an_unconverted_member_does_not_hide_behind_a_new_namesake` has the sibling.

**Cost.** None.
