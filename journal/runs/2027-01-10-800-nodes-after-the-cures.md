# 800 nodes, after the cures of the storm

2027-01-10 · runs · current

## The question

At 7a0581c4, 800 nodes fell within 10 s of a cold start and stayed down. Sixty nodes on one machine show a like collapse, and budgets for searches, dials and gossip cure that one.
That the two have one cause is an inference, and one machine can't hold 800 loaded nodes. So: with those cures, do 800 nodes on 40 machines carry the whole load from a cold start,
through the festival, with a node falling silent or returning every 30 s? If they don't, which kind of message fills the network?

## The answer

**The cluster no longer falls, but it misses the marks for waits and for moves.** From the cold start to the end it ran 1.45 to 1.69 million events/s, and 796 or more of its 800 shards had a leader at every look.
It needed no help. But some events waited 17 s in the festival, and the balancer made **27,182 moves in 200 s**, 11,382 of them folds.

## The run

e482a883, without link-time optimization, ran once. Forty virtual machines of eight cores had 20 nodes of one lane each, with `--memory-mib 900 --disk-mib 600`, data in memory and no TLS. Eight more made the load, with `--threads 5 --max-open 16`.
The scenario is what `play-on-machines scenario` prints for 800 nodes, for 200 s. The hosts of three regions were frozen at seconds 30, 90 (the festival's) and 150. Each was killed 30 s later, and started without its rollback guard.
The cluster was ready 16 s after `init`. The hosts withheld 6 to 16% of the nodes' machines on average, and up to 62% of one for 10 s.

**One load machine was starved.** Its host withheld 20 to 59% of it throughout, and its runner fell up to a minute behind. Its travellers broke `waits` in every part, with up to 99 s. Its own check did not end in the time that it had.

| seconds | events/s | direct | moves/s | dials/s | lookups/s | detours/s | segments/s on a machine | one part's p99, of the events that it sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0–10 | 1,488,000 | 97% | 119 | 9,889 | 46,037 | 7,248 | 85,000 | 1,294 ms |
| 10–20 | 1,497,000 | 100% | 95 | 2,059 | 4,290 | 333 | 75,000 | 254 ms |
| 40–50 | 1,629,000 | 100% | 101 | 972 | 2,839 | 410 | 80,000 | 93 ms |
| 90–100 | 1,612,000 | 93% | 137 | 2,537 | 47,515 | 24,102 | 109,000 | 303 ms, and 3% unsent |
| 110–120 | 1,556,000 | 89% | 223 | 2,558 | 31,700 | 5,768 | 107,000 | 991 ms, and 5% unsent |
| 180–190 | 1,482,000 | 90% | 76 | 1,418 | 13,517 | 85 | 111,000 | 115 ms |

## What it shows

1. **The balancer makes its own load.** Lanes waited 220 to 365 s a second for a core, and worked for about 110. So their measured capacity is low and noisy, and they shed, fold and shed again. An ordinary region was on 49 nodes at one time.
   Raft's messages rose from 520,000 to 750,000 a second at the same load, as regions were cut up. Lanes also gave up 640 leads as starved. A move's pause was 505 ms at p99.
2. **The festival's region was not carried.** A fifth of its events were never sent, since their players had 16 open. It was on 68 nodes at most, and folded back to one.
3. **A tenth of the calls stayed indirect** from second 60 on. That is close to the starved runner's share, so it may be that runner's, which follows no advice that it has not read yet. This was not shown.
4. **`where` and `status` answered every time,** within 0.34 and 0.92 s. But `status` said `ready: false` at 4 of 22 looks, and `tolerates: 0` at 17, also while no node was down.
5. Every node ended with about 610 links, and 21,102 detours were begun, although no link was ever cut.

`replay`, `gold`, `stamps`, `order`, `retries` and `outputs` held in the seven parts that were checked, each on its own rooms. `waits` and `moves` broke in all seven, and `bystanders` in three.

## The second question

The balancer has since been steadied, and the gateway keeps its calls by shard. On one machine, 40 crowded nodes went from 1,456 moves to none. Does that hold for 800, is the festival then carried, and were the indirect calls the starved runner's?

## The second run

**No wait passed 4.9 s, moves fell from 27,182 to 937, and 99.5% of calls or more were direct after the first 10 s.** This is one run of 06dad296, made as the first was, on other machines.
Of 52 machines, the four that lost most time in a short test were left out, and the eight that lost least made the load. The hosts still withheld 7 to 15% of the nodes' machines on average, and up to 52% of one for 10 s.
So three things changed at once: the balancer, the gateway and the load machines. The run can't tell their shares apart.

| | first run | second run |
| --- | --- | --- |
| the longest wait, in the part that made the faults; in any part | 17 s; 99 s | 4.9 s; 4.9 s |
| moves; of those, folds | 27,182; 11,382 | 937; 290 |
| of the festival's events, unsent | 21% | 1.3% |
| Raft's messages a second, near the end | 750,000 | 500,000 |
| links of a node at the end; detours begun | 610; 21,102 | 264; 5,784 |
| parts in which `waits`, `moves` and `bystanders` held | 0, 0 and 4 of 7 | 8, 8 and 1 of 8 |

The other six checks held in all eight parts. The parts' worst p99 of 10 s was 0.8 to 2.2 s. Outside the cold start and the festival, one part's p99 was 82 to 205 ms. No bare commit was timed on these machines.

What is left:
- **The cold start** has a p99 of 1.3 s for 10 s, with 11,000 dials and 64,000 lookups a second.
- **The main stage sat on a machine that lost a quarter of its time,** and stayed there. Its p99 was 2.1 s, and most of the slowest events were its own.
- **Moves come in bursts** of about 180, at the cold start and around each fault. The mark of under 100 is for a steady load, which was not played.
- **Gossip doubled** during the run, from 13,000 messages a second to 27,000, with no cause known. The round trips that bound the clocks add about 5,000.
- `status` said `ready` at every look, but `tolerates` was under 2 at 10 of the 13 looks with all nodes up.
