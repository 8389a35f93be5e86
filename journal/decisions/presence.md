# Presence, and outputs for chosen players

2027-01-08 · authoring · current

## The problem

No handler heard that a socket had closed. A game needed about 50 lines and a heartbeat, which logs an event for each player every few seconds. Party chat was a mirrored `Recent`, and lost 150 of 200 lines in a burst.

The least that presence can cost is one event to join, one to leave, and nothing in the log between them.

## Presence

| option | why not |
| --- | --- |
| A heartbeat built into the clients | 500,000 players at one in 3 s are 167,000 events a second. |
| A child context for each visit | It needs a timer all the same, and a page besides. |
| A table of visits in each shard | Moves, changes of owner, backups and restores would each have to learn of it. |

**A visit is a hidden timer that is due at once.** Its shard's leader holds it back, in memory, for as long as some gateway vouches for it. A gateway sends each shard one roll for all its visits.
Timers already fail over, move, are restored and fire once, so "one leave for each join" needed no new protocol. A new owner knows no rolls, and so gives every visit a lease and its grace afresh.

A client keeps its visit by an ordinary subscription to `PATH/loom.visit:ID`. So the four clients reconnect it with the code that they had.

## Outputs

A private output is an ordinary output with its receivers' names in front, and the gateway filters. The names are fixed when the event runs. Filtering by the group at the time of delivery would have shown a newcomer the earlier lines, and would have needed the view at the gateway.
Others get a `gap` with `withheld`, so that numbers stay dense and a client can still tell a loss. They do learn that something was said.

## Figures

The TypeScript client and five nodes of a `dev` build shared four cores of a busy machine, with their disks in memory. These are medians of 50, in ms, from one run.

| in one context | attend | leave | a line to a group of five, until it is heard | idle nodes, in cores |
| --- | --- | --- | --- | --- |
| 5 visits and viewers | 2.1 | 2.1 | 0.7 | 0.17 |
| 5,000, on one client | 2.9 | 3.1 | 3.4 | 0.14 |

## Tests

The simulator's `fair` workload has visitors that leave, vanish and change node. It catches the planted bugs `NoGrace`, `EverlastingRoll` and `Eavesdropping`.
`realm-services.test.ts` kills and freezes real nodes and clients.
