# Where the time goes

2027-01-10 · runs · current

## The question

One machine of 32 cores can't carry the evening, and has neither real disks nor a network. Before anything is made faster: when twelve machines play the whole evening,
do they mostly compute, wait for disks and each other, or wait for a few stragglers? And what is the lane doing that keeps players waiting after a machine is lost, of which no profile exists?

## The answer

**They compute.** No machine was more than a fifth idle even before the festival, and all were full from second 60 on. Disks and stragglers are small beside that.
An event took 39 µs of the nodes' CPU at the start, against a limit of about 4, and it got dearer as the cluster filled: 48 µs at the end. The cluster did not catch up once the festival was over.

## The run

7a0581c4's release build played `scenarios/evening.toml` once, whole: two million players, 1.5 million events/s from a cold start, a festival of 195,000 more, a backup and three failures, with TLS.
The nodes were twelve virtual AMD EPYC machines of eight cores, each with its own virtual disk. That is the whole load, but not on the 800 small machines of the design. Six machines of four cores made the load.
The failures were `SIGKILL` with the rollback guard removed, and `SIGSTOP`; no power was cut. Each machine read `/proc/stat`, its node's threads and `/metrics` every 2 s, and a few ran `perf` for 3 s at a time.

**Two things spoil the players' figures.** The load machines were too small: the runner lagged in every second, by 0.1 s at p99 and 0.5 s at most in the part that was read. That is much of the first row's latency, and nothing beside the later rows.
And the machines' network is a tunnel that runs on their own cores. With all else outside the node, it took about a fifth of them.

## The limit

| | limit | how it was counted | this run, in its first 20 s |
| --- | --- | --- | --- |
| CPU for an event, on five replicas | about 4 µs, or 6 of the 96 cores | An estimate, not made again here: 2.4 µs for the bytes that must be copied, sent and written, and 1.6 for the handler and its memory | 39 µs, or 57 cores |
| the typical event | 15 to 27 ms | A bare log that commits on three of five disks, on the same machines, at the same rate, two minutes earlier. It had no TLS, one thread on each machine, and batches 2 ms apart | 55 to 62 ms |
| the slowest 1% | 37 to 116 ms, and once 281 | the same, for each load machine and each of two windows of 10 s | 836 to 967 ms |

The bare log is only a yardstick for these machines, whose round trip is at least 2 ms. It is not the least that good hardware needs.

## The table

Players' times run from when an event was due, and are those of the phase's worst 10 s. *Never* means that over 1% of the events were not sent, because their players already had 256 open.
The machines' times are the p99 of the calls that each answered, as upper bounds of a histogram: that of the middle machine, of the eleventh and of the last. A node gives a call back after about 3 s, so these level off there.

| seconds | phase | events/s run | players: typical; slowest 1% | machines: half; 90%; last | µs an event | moves |
| --- | --- | --- | --- | --- | --- | --- |
| 0–20 | cold start | 1,458,000 | 62 ms; 0.97 s | 0.39; 0.52; 0.79 s | 38.8 | 1,112 |
| 20–40 | the festival begins | 1,523,000 | 66 ms; 4.7 s | 0.39; 1.0; 1.0 s | 38.9 | 1,145 |
| 40–80 | it rises, with a backup | 1,580,000 | 324 ms; never | 2.1; 3.1; 4.2 s | 41.9 | 2,392 |
| 80–100 | its height | 1,562,000 | 324 ms; never | 3.1; 3.1; 4.2 s | 43.1 | 1,411 |
| 100–120 | one machine is lost | 1,431,000 | 623 ms; never | 3.1; 3.1; 4.2 s | 42.7 | 815 |
| 120–180 | it is back, and the festival ends | 1,495,000 | 1.1 s; never | 3.1; 3.1; 4.2 s | 44.3 | 2,602 |
| 180–220 | one is frozen for 10 s | 1,429,000 | 1.4 s; 74 s | 2.1; 3.1; 12.6 s | 46.4 | 1,569 |
| 220–270 | two are lost for 20 s | 1,298,000 | 3.6 s; never | 3.1; 3.1; 3.1 s | 48.0 | 1,319 |

The shares below are of all running machines, in percent. There is no tail to leave out, since the last machine was hardly later than the middle one.

| seconds | 0–20 | 40–80 | 80–100 | 100–120 | 180–220 | 220–270 |
| --- | --- | --- | --- | --- | --- | --- |
| **the machines' cores** | | | | | | |
| lanes | 44 | 52 | 54 | 54 | 55 | 55 |
| side jobs, such as checkpoints | 10 | 10 | 12 | 10 | 9 | 8 |
| the threads that write the log and the pages | 6 | 6 | 5 | 5 | 6 | 6 |
| outside the node, mostly the tunnel (the remainder) | 20 | 20 | 18 | 21 | 19 | 21 |
| withheld by the host | 7 | 7 | 8 | 8 | 9 | 8 |
| idle; of that, waiting for the disk | 13; 0 | 5; 0 | 3; 0 | 2; 0 | 2; 0 | 2; 0 |
| **a lane's time** | | | | | | |
| computing events | 22 | 26 | 26 | 26 | 26 | 23 |
| clients' sockets and calls | 7 | 9 | 10 | 10 | 9 | 10 |
| peers' sockets and packets | 7 | 9 | 10 | 10 | 10 | 10 |
| replication | 6 | 6 | 5 | 6 | 5 | 7 |
| control: gossip and balancing | 1 | 2 | 3 | 3 | 5 | 5 |
| waiting for its core | 29 | 33 | 34 | 35 | 34 | 34 |
| blocked amid work | 2 | 3 | 5 | 5 | 6 | 5 |
| idle, until packets or flushes came | 25 | 11 | 7 | 5 | 5 | 5 |
| **the disks and the network** | | | | | | |
| a flush of the log, in ms, with its waits for a core | 2.2 | 2.3 | 1.8 | 2.2 | 2.8 | 2.3 |
| bytes an event, on all replicas: log; pages | 486; 114 | 708; 279 | 821; 374 | 818; 402 | 889; 442 | 947; 503 |
| bytes an event between nodes | 417 | 654 | 747 | 800 | 858 | 942 |

## Why the last were last

- **At the start, slower machines.** The hosts withheld 13 to 19% of four machines' time, and 1 to 6% of the others'. The last machine was one of those four, and they ran a fifth fewer events on average.
- **Then more work.** The world's node and the festival's had the highest medians, up to four times the others'.
- **Then nobody.** From second 80 every machine was full. The one outlier, 12.6 s, is the frozen machine.
- **The slowest 1% did not wait in a node.** In the part that was read, 98% of their time was spent in the client, held back by its window.

## What it says about the next steps

1. **Give each machine less to do.** Handlers and the engine are under half of a lane's work, and a quarter of the machine. The profiles are flat: the largest entry was `memmove`, at 4 to 7%, and in the cold start the kernel's clearing of new pages, at about 15% in all.
2. **A full cluster makes work for itself.** The balancer made over 11,000 moves, 45 a second, though no lane had room to receive them. The bytes for an event doubled, and control's share rose fivefold. Moves are the likely cause, but checkpoints also grow dearer in a run's first minutes, and this run can't tell the two apart.
   So from second 170 to 220, with the festival over, the cluster ran fewer events than it had at the start. Background work must stop when there is no slack.
3. **Lanes wait for their cores for a third of the time,** since a node has a lane for every core, and its other threads and the tunnel need a third of the machine. A lane that is descheduled holds up every shard that it follows. Fewer lanes than cores were not tried.
4. **The failures hardly show,** since the festival had already filled the cluster. So the question about the lane that takes over a lost shard stays open. Its profile looked like the others'.

## What was checked

`replay`, `stamps`, `order` and `retries` held in all six parts, on about 18 million replies for `replay`. `gold` needs the histories, which were not kept. `waits`, `bystanders` and `moves` broke, and the longest wait was over 220 s. The backup failed at second 100, when the world's shard was not served in time.
`outputs` broke in one part, 1,062 times. The three cases that the report prints are watchers of the main stage that never got an output whose event had waited for 100 s. The runner calls a subscriber finished even if its feed is still down, which would explain them, but that was not shown.

## Wrong guesses

- That four cores would do for a load machine. Use eight.
- That this would repeat the earlier evenings, which took 26 to 29 µs an event and failed only after a loss. These machines were other ones, so the two can't be compared, and nothing here shows that the code got slower.
- That checking would be quick. With so many long waits, the checker took four to seven minutes for 15 million events.
