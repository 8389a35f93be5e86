# What operators are told

2027-01-08 · monitoring · current

The dashboard was tried on a sick cluster. It could not find a player, did not say whom a failover had touched, drew a region without a quorum as idle, and showed a restart as a jump in the load.

## Finding a name

Making Emberfall's players `findable` would add follow-ups to every travel, and would help no other game. An index in each engine would cost memory for the sake of a rare question.
So each shard walks its resident pages and then its stored keys, in a step every 2 ms.

On three nodes with 85,000 contexts each, under 30,000 events a second, three searches took 0.84 to 0.89 s each. The p99 of each 10 s of that run was between 14.0 and 16.3 ms.
We had planned for an eighth of a core, and the nodes' use rose by a third. The likely reason is that one listing of 256 stored keys outlasts the step's 250 µs.

The first version missed a player in the middle of a travel, and `a_player_who_keeps_travelling_is_always_found` failed. A search now waits at an address of that name which has locks and no context.
It is also repeated, three times at most, if it found nothing but met a forwarding address or a move.

## The history

Each node's record ends with its process, and a sum without it is too low. The loads in gossip could fill in, but they are sent only when they change, and have no latencies.
So each second records how many nodes were up, and a sum that lacks one has no figures. One restart therefore blanks the minutes before it for a reader who comes later.

## Contexts near a limit

Their names would make the shards' records larger, and those are gossiped and stored. A record has one spare bit for it, so no format changed. `status` asks only the leaders that have set it, and waits 250 ms at most.
