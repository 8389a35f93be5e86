# late-1: a ban or a rule that was held up replaced a later one

2027-01-09 · security · current

**Who found it.** A model that mended [the same fault of `unban`](6e0c0c2c-unban-outranks-a-later-ban.md).

**How it showed.** A `loom ban --for 1h` that is held up on its way to a node shortens a later ban for good. A rule does the same.

**Cause.** A change gets its version when a node publishes it, and so outranks all that came before.

**Fix.** Every change of a ban or a rule can name the version that it replaces, and `loom` always reads that first. One rule in `Directive` takes the place of the special case for lifts.
A bare HTTP request without a `version` can't be mended: nothing in it tells a late one from a new one. Refusing those would break every script that follows the released manual.

**Tests.** `bans::a_ban_or_a_rule_that_was_held_up_replaces_no_later_one`.

**Cost.** One more request for each `loom ban` and each change of a rule.
