# A move that pauses for one commit

2027-01-08 · nodes, moves and balancing · current

## The problem

Automatic moves under load paused their players for 331 ms at p99, and for 658 ms on twelve machines that had no processor time to spare. On slow disks a move succeeded only by luck: its freeze took about 255 ms, and was called off at 250.

A subtree was frozen for a round trip to the target's log, and then for the source's decision. The first of those waits for another lane, which is busy with the other moves' chunks. The second waited out the period, since events across shards use up a busy lane's early seals.
Copying took a chunk of 128 KiB in each turn, about 2 ms, beside 1 ms of calls. The target logged each chunk as it came. So a room of 2,000 players took two thirds of two lanes for 0.1 s.

The floor is one commit: the target must not serve before the source has durably stopped. A client with calls open can do no better anyway, since its next call leaves for the new shard only with the old one's reply.

## The options

| | pause | |
| --- | --- | --- |
| Stop copying while a subtree is frozen | two commits, a little shorter | written, never run |
| The last writes commit with the decision | one commit of the source | **chosen** |
| The source promises first, and the target decides | one hop, for clients with no call open | not built: it turns recovery and rescue round |

The seal now only says that the copy is whole so far. The subtree's own events go on, while intents and snapshots are kept out, since the target's barrier is up and a snapshot across both would else wait in a circle.
Once the seal is stored, the source freezes and decides in one step, and seals that batch at once. A remainder of over 512 KiB takes the old way.

Copying gets 0.4 of what its lane's load lacks to 0.9, between 6% and half of the time. A lane that is full or surging gives it half. A target keeps to its share by accepting later. The time is not counted as load.

## Figures

Three runs each on 32 cores, with the scenarios side by side. The later build also has [the new forecast](foreseeing-a-rise.md) and pinned lanes, so the clients' figures are not this change's alone. It had the first way of pacing, described below. The first earlier run lost a tenth of its processors to the host.

| | before | after |
| --- | --- | --- |
| a step festival: the reported pause, median, in ms | 27, 19, 20 | 9, 10, 9 |
| `festival-kill`: the same | 35, 33, 35 | 6, 19, 11 |
| `festival-kill`: the pause at p99 as the checker finds it | 185, 149, 155 | 14, 101, 63 |
| `hot-move`: the same | 51, 16, 29 | 18, 20, 24 |

## What went wrong

The first version logged the remainder like a chunk, and served at once. But a page that is not resident is read from the *committed* store, and a new leader has built no pages. So after a failover of the target, a room consisted of its remainder, and a traveller was told `no_such_room`.
`a_room_runs_until_the_decision_and_its_last_writes_outlive_both_leaders` showed that before it shipped. The remainder now goes through resident pages, as an event's writes do.

Copying at first yielded only to calls in the engine's queue. But a lane reads one slice of calls in a turn, so they waited in their sockets. A lane with a load of 0.71 that shed 64 rooms was full for a second, had a p99 of 377 ms, took that for load, and shed again.

I expected the copying to be what made a sudden festival slow. It took 146 ms of the source's first two seconds. The balancer was late.
