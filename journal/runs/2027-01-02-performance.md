# Performance

2027-01-02 · testing and measuring · current

Every figure is for five flushed replicas, with the checker on, and is the p99 in ms of the worst 10 s unless it says
otherwise. It includes up to 1 ms in which the runner gathers calls. Misses are in **bold**.

Nearly all of them are older than the new data path, windows and credit. Only the first table of [the trade benchmark](#the-trade-benchmark) is newer. A failover
is now [slower than this page says](../decisions/windows.md#a-failover-that-looked-like-an-overload).

## On one machine

A 32-core AMD EPYC virtual machine with one virtual disk. The command is `target/release/emberfall play scenarios/NAME.toml
FLAGS`, with `--server-cpus` and `--load-cpus` set. Each figure is one run. Unless a row says otherwise, it was made at
6e7c566 on a machine that ran nothing else. † marks runs beside other work, at a load average of 15 to 43.

### Steady play, and owners

| scenario | goal | measured |
| --- | --- | --- |
| `five-nodes` | 10 | 4.4 |
| `peak --seconds 30` | 10 for room events, 25 across rooms | 4.7 over all events |
| `one-room --seconds 20` † ded1f94 | 25 | 14.3 and 15.4 |
| `convoy` † ded1f94 | 25 for play and the hot room; 50 for grants and travel; 500 for sweeps | six windows of seven: 17.4 and 21.0; 18.7 and 49; 61. The seventh: **32, 35**; 32, **92** |
| `convoy --delay-ms 1` † ded1f94 | twice those | 16.6 and 23.6; 21.2 and 61; 72 |
| `paused-world` † ded1f94 | travel goes on | 19.5 for far travel; the longest wait of any event was 36 |
| `paused-room` † ded1f94 | no healthy room held over 250 | the longest wait of a bystander was 161 |
| `full-peak` cut to 300,000 players and 50,000 events/s, with `-- --resident-mib 10` † 78e4708 | a world ten times its resident memory | 34, at 88 µs an event. Its pages were in the kernel's cache, and its pending writes took gigabytes |

### Overload

| scenario | goal | measured |
| --- | --- | --- |
| `overload --rate-scale 2 --max-open 16`, on five cores | goodput above 80% of its best; no change of leader; a normal p99 within 5 s | 155,000 to 175,000 replies/s, of 600,000 offered: 89%. No change of leader during play. The p99 was normal **in the seventh second**, with 100,000 still offered. **`waits` failed**: 12 events took up to 10.3 s |
| the same † just before, unchecked | | 194,000 to 236,000: 82%. Normal in the sixth second. The longest wait was 9.2 s |
| `overload-crowd --rate-scale 2 --no-check`, three runs | goodput holds with millions of calls open | 115,000 to 125,000 in the worst window (**57 to 62%** of the best), and 151,000 to 219,000 in the last 30 s; 13 to 15 GB |
| the same at 25f4422, alternately | | 30,000 to 47,000 in the last 30 s; 9.4 to 9.6 GB |
| `region-flood` | the rooms' p99 25; goodput within 20% of its best | at most 18.4; 62,000 to 73,000 grants/s. The longest wait was 8.8 s |

Other runs of `overload` have failed `moves`, which that run kept only because it made none while overloaded. [The journal](../decisions/a-line-outside.md) has them.

### Moves

| scenario | goal | measured |
| --- | --- | --- |
| `festival` | 50; spreads, and folds back | 39.4 in the worst stream; from 1 node to 16, and back to **2** by the end; pauses of at most 52. The runner lagged in 84 of the 210 s, which counts in the latencies |
| `festival-kill` | 50 | 21.8; [16.9 to 26.4 in four runs of slightly earlier code](../decisions/the-worst-window.md) |
| `festival-sudden --seconds 40` † d489691 | under 50 within 10 s | 35 in the worst stream; the worst second had 54. On a busier machine it has [failed by seconds](../decisions/shedding-in-time.md) |
| `steady --seconds 100` | no move after a minute | the last was at 3 s; p99 21.8 |
| `hot-move --seconds 40` | pause p99 50; other rooms 25 | 28 moves; clients waited 16 at most; p99 7.7 over all events |
| `big-room-move --seconds 40` | pause 50 | 6 moves; at most 23 as reported, and 31 as clients saw it |
| `drain` † ded1f94 | no error; no wait over 300 | none; 33 |

### Failures

| scenario | the failed contexts' longest wait (goal 2,000) | the others' p99 in the worst second (goal 50) |
| --- | --- | --- |
| `failures`: kill | 62 | 5.8 |
| pause | none was on that node | 14.8 |
| cut | 676 | **57.9** |
| two wiped | 139 | 40.4 |
| two rewound | 101 | **60.9** |
| all killed for 3.3 s (goal: 5 s after the restart) | 5,404 from the kill, so 2.1 s from the restart | |
| `big-node-failover` (goal 3,000) | 43 | 11.9 |
| `machine-lost` | 22 | 7.9. Two more losses were tolerated again after 11 s (goal 30) |

Three more runs of the first 80 s of `failures` had 7, 39 and **53** for the others after the cut. 25f4422, run alternately, had 27, 9 and 13.

By the nodes' `loom_repair_bytes_*`, repair in `machine-lost` read 26.6 MB, and sent that as 6.4. It does not grow with the cluster
([journal](../decisions/no-registry.md)).

### The trade benchmark

**The new data path** at 673b197 was timed alternately with 9d8fa1b, on a fresh machine that ran nothing else, with `--server-cpus 0-7 --load-cpus 8-19` and no
profile. The goals are six times the rate of 9d8fa1b at a p99 of 25, and a seventh of its cost. **Both are far missed.**

| build and flags | replies/s | worst p99, in three runs | µs an event | memory a player |
| --- | --- | --- | --- | --- |
| 9d8fa1b, `--rate-scale 0.43 --seconds 20` | 258,000 | 59.9, 23.8, 25.9 | 26.9, 26.0, 26.4 | 50 KB |
| 673b197, `--rate-scale 0.6 --seconds 120 --check-millions 5` | 360,000 | **139, 52, 143** | 17.8, 17.4, 17.8 | 17 KB |

The old build's runs end before its first checkpoint, and the runner lagged through most of its first. The new build's check covers only five million events of each run. Most of the new build's windows had a p99 of 20 to 45. In two runs a stall whose cause is not known left about 1,200
events unsent. When each was offered more than it could carry, 9d8fa1b cost 21.5 to 29.0 µs at 272,000 to 354,000 replies/s, and an earlier form of the new path 17.0 to 19.6 at 404,000 to 463,000.

**Before the new data path.** All five nodes on eight cores (`--server-cpus 0-7 --load-cpus 8-15 --seconds 20`), at 4990e36 unless marked. The goals are
640,000 events/s at 12 µs, and 200,000 in one room, with a p99 of 25. **Both are missed, by a factor of 2.5 to 3.**

| scenario | offered, events/s | worst p99 | µs an event, all replicas |
| --- | --- | --- | --- |
| `trade --rate-scale 0.33` | 198,000 | 14.5; 13.8 at 6e7c566 | 28.1; 30.3 |
| `trade --rate-scale 0.43`, three runs | 258,000 | 26.6, 20.2, 62.5; 34.3, 20.2, 18.7 at 6e7c566 | 26.2, 24.3, 27.9; 26.2, 25.7, 24.8 |
| the same with [the baseline](2027-01-01-baseline.md), alternately | 258,000 | 393, 207 (`moves` broken), 414 | 30.0, 29.8, 30.2 |
| `trade --rate-scale 0.55` | 330,000 | 51.2; 45.1 at 6e7c566 | 21.7; 21.5 |
| `trade --rate-scale 0.33 --encoding json` | 198,000 | 15.2 | 28.2 |
| `trade --rate-scale 0.43 --secure` | 258,000 | 66.6 | 27.2 |
| `trade-hot --rate-scale 0.35` | 70,000 | 24.6 | 18.8 |
| the same at 6e7c566, six runs | 70,000, which is at the limit | 15.2, 125, 13.8; and **2,458**, **13,107** (`waits` failed), 174 | 19 to 51 |
| the same at 25f4422, alternately with five of those | 70,000 | 34.8, 252, 672; and 23.8, 438 | 21 to 36 |
| the same with the baseline | 70,000, of which 47,000 were carried | 6,488 | 65.9 |
| `trade-hot --rate-scale 0.45` | 90,000 | 124; † 2,912 and 5,374, with about 73,000 carried | 20.7 |
| `trade-hot --rate-scale 0.3 --encoding json` | 60,000 | 65.0 | 31.8 |

The rivals ran between those runs, on the same cores, with three flushed replicas and a like workload, under a closed-loop load
generator that is not in this repository. These are their peaks: the median of three runs, and the range.

| rival | events/s | p99 | µs an event |
| --- | --- | --- | --- |
| Valkey 8 in four shards | 128,000 (124,000 to 129,000) | 373 | 44 |
| Pekko on PostgreSQL | 62,000 (61,000 to 64,000) | 205 | 98 |
| PostgreSQL, batched by hand | 61,000 (60,000 to 65,000) | 400 | 112 |
| Pekko, one room | 66,000 (58,000 to 68,000) | 116 | 60 |

So Loom carries twice the best rival's peak at a p99 of about 25, and 2.6 times at about 50; the goal was five times. In one room
it carries 1.1 to 1.4 times; the goal was three. [The journal](../decisions/cost-of-an-event.md) says where the time goes.

### Memory against CPU

This was measured before [checkpoints moved into the log](../decisions/page-images.md), when `--pending-mib` bounded buffers at every replica.

`full-peak` cut to 25 regions and 165,000 players on five one-core nodes, `--rate-scale 0.08 --seconds 70 --no-check`. No setting comes near
the goal of 4 KB, and nor did [another design](../decisions/cold-followers.md).

| `--pending-mib` | peak memory a player | µs an event | worst p99 |
| --- | --- | --- | --- |
| 192, the default | **34 KB** | 27.3 | 32 |
| 64 | **20 KB** | 36.0 | 33 |
| 24 | **25 KB**; we did not find out why it rose | 42.7 | 34 |

### Hundreds of nodes

On a 32-core virtual machine that ran nothing else. An idle node costs the same in a cluster of any size. These are the
median and the most, from `cargo run --release -p loom-local --example idle -- target/release/emberfall 50 200 800`
(at bc152c5, and 800 at cfd4260):

| nodes | serving after | links | packets/s | KB/s | % of a core | MB (goal 40) |
| --- | --- | --- | --- | --- | --- | --- |
| 50 | 0.6 s | 10 (10) | 88 (89) | 5.6 (5.8) | 0.75 (0.84) | 33 (37) |
| 200 | 1.0 s | 10 (10) | 88 (89) | 5.7 (5.9) | 0.69 (0.75) | 37 (**47**) |
| 800 | 13.6 s | 10 (10) | 88 (89) | 5.7 (5.9) | 0.77 (0.85) | 37 (**137**) |

`many-nodes` has the whole tree, 202,000 players, 8,000 events/s, a festival that adds 22,000, and four kills in two minutes.
The flags are `--server-cpus 2-30 --load-cpus 0-1 --threads 2`, since the disk's interrupts go to processor 31.

| more flags | commit | p50 | worst p99 | the longest wait | cores | checks |
| --- | --- | --- | --- | --- | --- | --- |
| `--nodes 200` | bc152c5 | 33 | 121 | 281 | 15.9 | all passed |
| `--data /dev/shm/d`, so **no disk is flushed** | bc152c5 | 2.6 | 54 | 188 | 16.3 | all passed |
| none | bc152c5 | 133 | 1,262 | 4,182 | 21.4 | **`bystanders` failed**, and 527 events were unsent; the rest passed |
| none | 6c1bf07 | 111 | 770 | 887 | 21.4 | **`bystanders` failed**: two events of 1.3 million took 500 and 598; the rest passed |

800 nodes are too many for the one disk, which was busy 98% of the time before the festival began. The runner also lagged, by
20 ms at p99, in all three runs of 800. [The journal](2027-01-01-eight-hundred-nodes.md) has the earlier runs.

### Other figures

These were taken at earlier commits, on a machine with a load average of 55 to 140.

| what | goal | measured | command |
| --- | --- | --- | --- |
| an idle node | 40 MB; 1% of a core | 11 to 14 MB alone, 33 to 37 (at most **43**) among 50 and 200; 0.4 to 1.0% | `cargo bench -p loom-system-tests --bench footprint`; `loom-local`'s example `idle` |
| a WebSocket | 20 KB, at 100,000 | 1 KB, or 9 with TLS, at **17,936**: the limit on open files | `cargo bench -p loom-system-tests --bench footprint` |
| a timer's lateness, with a million pending | 50 | 15 to its handler; **58** to a subscriber | `cargo bench -p loom-system-tests --bench timers` |
| a rolling upgrade | no failure; no wait over 300 | none; 135, and the check passed (with the present balancer; before, 251 and a failed `moves` check) | `cargo bench -p emberfall --bench rolling_upgrade` |
| p99 during a backup | 25 | **33.8** and 22.5; 17.7 to 42.5 without one | `emberfall/play/scripts/backup-under-load` |
| the simulator, on one core | 100 times real time | 112 with five lanes, 83 over all sizes (at ded1f94) | `loom-sim 30000..130000` |

## On separate machines

These are virtual machines whose network is tunnelled, where a message costs about 0.25 ms of CPU and processors vary by
2x. A round trip takes 2 ms or more, and their hosts withheld from 1% to a third of a machine's time. Five nodes at under
half load already had a p99 of 20 to 77 ms there, so the latencies below say as much about the machines as about Loom.
Every run flushed and kept five replicas. Only the hour used TLS. Commit `93d1c98*` stands for d489691 with only
that commit's change, which spaces the log's purges.

| goal | result |
| --- | --- |
| 2 million players at 1.5 million events/s on at most 128 cores | **met** on 112 cores, and for 120 s on 80. On 64 the cluster ran 1.2 to 1.5 million and fell behind, and **its disks filled after 220 s** |
| with p99 at most 25 ms in every window | **missed**: 71 to 128 ms on 112 cores, and 178 to 639 on 80 |
| on 32 cores | **missed**: the nodes use 41 to 54 cores. Fewer than 64 were not tried |
| with a festival and a machine killed | carried on 112 cores, with a worst window of 1,343 ms |
| at most 4 KB of memory a player | **missed**: 34 KB |
| 50 machines: p99 at most 50 ms, and 100 ms for travel | **missed**: 68 and 120 ms in ordinary play; 172 and 227 in the festival; 258 in its busiest room |
| 300 machines, within 1.5 times the p99 of 50 | **not run**: so many machines could not be had (89 more were on offer at the last try) |
| 20,000 sockets: outputs within 25 ms of the reply at p99 | met on one machine (8.7 ms); **missed** on these machines, by seconds |

No run that was checked lost an event or gave a wrong answer, but see notes 1 and 3, and [the sockets' gaps](#a-socket-for-each-player).
**Promises about waiting were broken**, as the tables say.
In them, *moves* is "a move pauses its context under 300 ms at p99, and no other", *bystanders* is "events that do not
need a failed node keep committing", and *waits* is "no event waits longer than 10 s". The journal has
[the earlier runs](2027-01-01-separate-machines.md#earlier-runs), many of them worse.

Each machine ran the commands that `emberfall/play/scripts/play-on-machines print ADDRESSES [SCENARIO]` prints, with `--tick-us 2000` and two to six
`--threads` for the runner. A kill was a `SIGKILL` of a region's host, which was restarted 18 s later. With `ssh`, the same runs are:

    PLAY_FLAGS='--tick-us 2000' LOAD_MACHINES=4 emberfall/play/scripts/play-on-machines run addresses.txt scenarios/full-peak.toml
    PLAY_FLAGS='--tick-us 2000' LOAD_MACHINES=2 SECONDS_PLAYED=180 emberfall/play/scripts/play-on-machines run addresses.txt

### An hour beside hostile clients

One run of `peak-hour.toml` on 1 January 2027, at 4fdd5b4: 15,000 events/s for an hour, with a third of the clients never acknowledging. Eight nodes had
TLS, default settings and `--cores 1`, each on a machine of two cores. The runner, and two `hostile` programs that attacked all nodes throughout, had a machine each:

    emberfall play scenarios/peak-hour.toml --cluster NODES --ca ca.pem --check-millions 60
    hostile --nodes NODES --ca ca.pem --to /region:0/room:0 --event ledger --seconds 3630     # once with a player's --token, once without

Every node was sampled every 30 s. These are the means of the five minutes before each time, in MiB:

| minute | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 | 60 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| resident memory, all nodes | 1,995 | 2,457 | 3,021 | 3,224 | 3,312 | 3,782 | 3,912 | 3,935 | 3,963 | 4,024 | 4,061 | 4,060 |
| data directories, all nodes | 2,185 | 4,104 | 6,075 | 7,018 | 7,102 | 7,796 | 8,156 | 8,236 | 8,230 | 8,250 | 8,333 | 8,421 |

| goal | result |
| --- | --- |
| memory and disk level off | **nearly**: in the last 25 minutes they still grew by 3.8% and 3.2%. The step at minute 30 came with moves of rooms. No node passed 827 MiB of memory or 1,213 of disk |
| no change of leader | met: no term changed, and `tolerates` was 2 in all 960 samples |
| no honest call is refused | met, on indirect evidence (below): the runner's only kinds of incident were answered duplicates and `not_enough_items` |
| the history passes its check | **not known**: the check of 54,036,236 events was stopped after 17 minutes |

The median 10 s had a p99 of 15.7 ms and the worst **121**; 59 of 360 were over 25. The attackers sent 287 GB on 1.3 million connections. The nodes' CPU rose from
2.8 cores to 4.3 as the balancer spread rooms over more of them.

The check was slow because its hash tables had seeds of zero, which has been mended since. The runner prints its report only after the check, so the kinds of
incident were read from its memory, and the latencies from its progress lines.

**The hour was repeated at 23bac91, and passed its check.** This time the eight nodes shared six cores of one machine, and the runner and both attackers had the
other two. It was started [as described](../../emberfall/scenarios.md#beside-a-hostile-client), with `--check-millions 60`.

| minute | 5 | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 | 60 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| resident memory, all nodes | 2,096 | 2,426 | 2,826 | 3,467 | 3,518 | 3,536 | 3,620 | 3,615 | 3,666 | 3,748 | 3,741 | 3,755 |
| data directories, all nodes | 2,022 | 4,199 | 6,033 | 7,620 | 7,750 | 7,763 | 7,877 | 7,915 | 7,923 | 8,051 | 8,172 | 8,257 |

| goal | result |
| --- | --- |
| memory and disk level off | **nearly**: in the last 25 minutes they still grew by 3.7% and 4.8%, and the cause is not known. The balancer was still moving rooms in minute 56 |
| no change of leader | met: no term changed, and `tolerates` was 2 in all 120 samples |
| no honest call is refused | met: none failed or was retried |
| the history passes its check | met: 54,049,326 events, checked in about two minutes |

The p99 was 15.7 ms, that of the worst 10 s was 33.3, and the longest wait was 105. The runner lagged in 986 seconds, which counts in those. The attackers sent
269 GB on 1.1 million connections.

### The whole peak

Machines of 8 cores and 32 GB, and three or four more for the load. CPU and memory are those of all node processes, by their
metrics. The checker followed 27 to 52 million events of each run exactly (whole regions), and gold everywhere.

| scenario | cores | commit | s | p50 ms | worst 10 s p99 | µs an event | GB | moves | check |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `full-peak` | 112 | 93d1c98* | 180 | 26 | **128** | 34.2 | 67 | 467, all but one by 10 s | *moves* broken: the pause at p99 was 210 ms, but events elsewhere were held over 200 |
| `full-peak-festival` | 112 | 93d1c98* | 180 | 27 | **1,343** | 32.6 | 69 | 814 | *moves* and *bystanders* (1 of 4.2 million, 2.9 s) broken ¹ |
| `full-peak` | 80 | 967baa7 | 120 ² | 44 | **639** | 29.3 | 85 | 1,483 | *moves* broken (355 ms); the longest wait was 3.4 s |
| `full-peak` | 64 | 7441460 | 120 | 737 | **60,000** | 34.4 | 124 | 1,497 | 1.37 million events/s; *waits* (137 s) and *moves* broken ³ |
| `full-peak` | 64 | 967baa7 | 120 | 197 | **70,000** | 32.0 | 113 | 2,693 | 1.39 million; *waits* (124 s) and *moves* broken ³ |
| `full-peak` | 64 | 967baa7 | 240 | | | | 167 | | 1.23 to 1.50 million, **until the disks filled at 220 s**; not checked |

¹ The checker also reported *order* and *waits*. Our script replaced the cluster by the next run's while one load machine was
still making its final inspection, and every example shown is such a call, answered by the empty cluster. So only 21,059 of 34,480
players' final states were compared. ² The load began 2 to 6 s late. ³ The runner stopped waiting 20 s after the end, with 0.9 and 2.3 million
events unanswered. Replies that may depend on those, about three in five, could not be replayed. The final states were compared.

![p99 of each window at the whole peak](plots/full-peak.svg)

The festival peaked at 1.695 million events/s. The longest wait in it was 4.2 s, and two losses were tolerated again 29 s after the
kill. The runner held back 208 events of players who had 256 open. Setting up the two million players took 11 to 15 s.

**64 cores are too few, and a cluster that is offered too much keeps most of its speed.** It held no election, and its queues were empty
20 to 30 s after the load ended. But **checkpoints fall behind on a full machine, so its log and its memory go on growing**: after 220 s a
node had 17 to 20 GB of log and up to 23 GB of memory ([journal](2027-01-01-separate-machines.md#with-a-line-outside-the-door)). Large nodes have since been given more threads
for checkpoints, which was not tried there. On 80 cores, slow machines offloaded their excess.

One node's profile is flat. The kernel has 31%, allocation 8%, copying memory 5%, replicas' buffering of writes 4%, and
no other function 3%. Leaders' resident contexts are 3.3 KB a player. The rest of the memory is thought to be mostly writes that await a
checkpoint, which each of five replicas [keeps to save CPU](../decisions/cost-of-an-event.md).

### Many small machines

Each node has one core, 75 rooms, 2,500 players and 1,875 events/s. A festival adds 195,000 events/s, and a machine dies
every minute for three minutes.

| machines | commit | p50 ms | worst 10 s p99 | play; festival; main stage | pause p99: hot; fold | longest wait | check |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 50 | 93d1c98* | 17.9 | **123** | 68; 172; 258 | 145; 144 | 0.98 s | *moves* broken (7 of 329 held events elsewhere); the rest passed |

![p99 of each window on 50 machines](plots/fifty-machines.svg)

Without the festival, p99 was 32 to 49 ms. The festival's region spread to 35 machines and folded back to one. Events
that needed a killed machine waited at most 580 ms, and the cluster tolerated two losses again within 17 s. The runner held back
34 events. An event cost 85 µs. A node sent about 1,350 packets a second on 20 machines and on 50, but most nodes had a link to every other.

The whole festival fills 20 such machines. Before [backpressure](../decisions/a-line-outside.md), a kill in so full a cluster twice
made events wait for 27 s. Only 15 machines could be had to try that again, so the scenario for 20 was played on those, at ef6fca7:

| load | p50 ms | worst 10 s p99 | play; festival; main stage | longest wait | check |
| --- | --- | --- | --- | --- | --- |
| `--rate-scale 0.75`, the same for each machine | 26 | **827** | 406; 893; 389 | 1.5 s | *bystanders* (4 of 4.2 million, 1.2 s) and *moves* broken |
| all of it, a third more | 36 | **21,234** | 19,399; 22,020; 258 | 36 s | *waits* and *moves* broken |

In the second, the kill at the peak left more load than 14 machines could run. They ran 211,000 events/s until the festival ebbed, against 232,000 before,
and one of them refused most of the rest. So **a kill in a full cluster still makes some events wait for half a minute**, here 2% of them for over 10 s.
The runner held back 109,532 events. The first had no refusals, so it does not show that anything was mended.

Eager against thrifty replication, and one shard a core against four, are in the journal:
[thrifty](../decisions/lazy-replication.md) saves 31% of packets and 3% of CPU, and [four shards](../decisions/shards-per-core.md) cost 11% more.

### A socket for each player

`play scenarios/peak.toml --socket-per-player --cluster … --part I/N` against eight nodes with `--cores 1`, at 93d1c98*. The 20,000
players get about 300,000 outputs a second. The parts divide the three regions, so one of two has two thirds of the sockets.

| where | parts | outputs after the reply: p50; p99 | events: p50; worst 10 s p99 | connections lost | check |
| --- | --- | --- | --- | --- | --- |
| one machine: `dev --nodes 8` on 8 cores, the load on 7 | 2 | 1.3; 8.7 | 6.3; 38 | 0 | passed |
| separate machines of 8 cores | 2 | 1.8; **14,025** | 1,556; **38,273** | 37,781 | ***outputs*** (10 violations), *waits* and *moves* broken |
| the same nodes, other load machines | 3 | 1.5; **8,389** | 38; **13,631** | 23,525 | *waits* and *moves* broken |

In the second row, the smaller part lost no connection and had a p99 of 8.1 ms for outputs. The larger one's machine was starved, and
its subscribers were told of gaps. That is allowed if they resumed more than 10 s late, which is likely but [was not shown](2027-01-01-separate-machines.md#twenty-thousand-sockets-not-fixed).
Outputs have been kept longer since, and a [smaller run on a starved network](../decisions/reconnect-storms.md) went from 766 gaps to none.

## How many machines

For a game like Emberfall, with small handlers and players of 1 KB. The rates come from the runs above, so a real network
should do better. Take the largest of the answers.

| what | plan for | because |
| --- | --- | --- |
| machines | five or more; six, to repair after a loss | five replicas |
| cores | events/s at the peak, festivals included, ÷ 13,000 | that was 112 cores for the whole peak. At 19,000 a core the p99 was five times as long, and at 23,000 the cluster fell behind |
| spare | one machine more | a full cluster, or a kill in one, is the worst thing that we measured |
| memory | 40 KB a resident player, and 20 KB a WebSocket | 67 to 85 GB for 2 million, each sending 0.75 events/s; twice that after four minutes of overload |
| disk | 100 KB a player | 93 GB were in use for 2 million, logs included, and half should be free |
| network between nodes | 520 bytes an event | each of 14 nodes sent 55 MB/s |
| the busiest context | 20,000 events/s | the most that these runs asked of one; it runs on one core |

| players | events/s, with a festival | cores | machines | memory for each |
| --- | --- | --- | --- | --- |
| 20,000 | 15,000, and none | 2 | 6 of 1 core | 4 GB |
| 200,000 | 150,000 + 195,000 | 27 | 8 of 4 cores | 8 GB |
| 2,000,000 | 1,500,000 + 195,000 | 131 | 18 of 8 cores | 16 GB |

These rows are worked out, not measured. Few large machines beat many small ones, since batches are fuller: an event cost about 100 µs at 1,875
events/s a core, and 33 µs at 13,400. For your own game, run it and read how many cores `loom status` says the load wants.
