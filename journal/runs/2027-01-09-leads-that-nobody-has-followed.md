# Leads that nobody has followed

2027-01-09 · testing · current

Models that tested dd14cff1 and later commits, or read their fixes, left these. None has a check that shows it.

Seen on real nodes, and listed as known issues:

- A ban and a lift without `version`, sent to two nodes at once, both got 200 in 1 of 150 tries, and the lift won.
- In four starved runs of `libs_soak`, the C# client could not connect, or a mirror gave no view. The cause is unknown.

Not confirmed:

- Two nodes that have missed the same deploy may let each other in, and one may serve briefly before it stops.
- Retrying a marked dead letter may double goods if the restore undid its sending.
- A mirror may resume across roles if an issuer's audiences have different roles.
- Contexts beneath a retired kind may keep their unique names and timers.
- The printed counts of contexts seem to include Loom's own.
- The time by which HTTP requests are judged may be stale after a machine has slept.
- A mirror that follows `moved_to` onto a connection that has 64 may get `forbidden`.
- What becomes of a ban that is saved on a failing disk has not been tried.

In the tests:

- The simulator's checker allows no late timer, although its faults can put most of the clocks that a node hears ahead. [Seed 141](../bugs/6e0c0c2c-k10-comparing-images.md) failed so under a patch, and another seed can.

## Those that were followed

| Lead | What came of it |
|---|---|
| Amid moves, 11 of 300 listings of dead letters lacked entries. | [keeper-1](../bugs/6e0c0c2c-keeper-1-lists-miss-a-moving-subtree.md) |
| One of four runs of `ops_soak` ended unhealthy, and its logs were not kept. | A later run that ended so showed [vote-4](../bugs/9ecf5674-vote-4-a-drained-node-becomes-a-voter.md). There may be other causes. |
| Slow clocks may make a right one accept an expired token. | [wire-14](../bugs/d23c3c46-wire-14-a-dispute-that-came-late.md), [wire-16](../bugs/d23c3c46-wire-16-expired-tokens-at-a-start.md) and [latch-3](../bugs/580da207-latch-3-a-starting-node-takes-expired-tokens.md) |
| `Timers::replace_timer` leaves the old entry in `postponed`. | [waits-1](../bugs/d23c3c46-waits-1-a-replaced-timer-is-listed.md) |
