# sibling-4: an old owner deleted a later build's visits

2027-01-09 · authors and clients · current

## How it showed
A model found it by reading the code for the siblings of known faults. A context had gained a `Presence`. An old owner deleted it, and no `on_leave` ran.

## Cause
A deletion looked for visits only where its own build's types led to them.

## Fix
It goes by the stored schemas of all builds, also into kinds that it does not know. A new node ends the visits there. An old one leaves the event to the later build, unless it has retired the field.

## Test
`an_old_build_does_not_delete_visits_that_only_a_later_one_can_end`.

## Cost
After a deploy is turned back, a context with such visits can't be deleted until a build has the field or retires it.
