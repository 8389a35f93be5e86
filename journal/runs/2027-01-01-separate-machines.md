# What separate machines showed

2027-01-01 · testing and measuring · current

The figures are in [`docs/performance.md`](2027-01-02-performance.md#on-separate-machines). This is what went wrong on the way.

## New regions were filled faster than they could leave
The first run of `full-peak.toml` (177cf71, 14 machines of 8 cores) never got its world set up. A region is created on the
world's shard and then moved apart. The runner opened 300 and at once spawned two million players in them, so the
world's core held 660,000 contexts, over its share of memory, and managed two or three moves a second. Their pauses were
500 to 730 ms, which breaks the promise of 300. The other 111 cores were nearly idle.

| option | |
| --- | --- |
| the runner waits until moves have stopped before it fills the regions | chosen: the set-up then took 13 s |
| create a context that is kept apart on its destination | not built: it makes every such creation span shards |
| refuse writes beneath a context that awaits its placement | not built |

Regions are now [placed in the turn that creates them](../decisions/shedding-in-time.md#new-regions), and the runner no longer waits. Five set-ups of two
million players then took 11 to 15 s, with 1,700 to 2,700 moves in the four where we counted. Some of those held up spawns elsewhere for over 400 ms.

## The checker took minutes
It judged each move by looking at every event of the 20 s around it, and a run at the whole peak has thousands of moves
among 27 million checked events. It now looks first at the few slow events, which alone can change a verdict. A run with
about 900 moves among 21 million events takes 40 s. One with 4,000 moves and a p99 of half a second still had not finished after ten
minutes, so only its safety was checked.

## Shorter waits made latency longer
We guessed that the nodes' gathering of work was much of the 24 ms median at the whole peak. With `--gather-us 300` and
the runner's tick halved, the median rose to 32 ms: these machines pay for each packet in a tunnel that has one thread.
With `--gather-us 2000 --batch-us 12000` packets fell by 39%, and the median was 31 ms. The defaults stay.

## The balancer was restless when every core was warm
On 64 cores at the whole peak it made 4,210 moves in a minute, with nowhere better to go, and their pause at p99 was
719 ms. On 112 cores it makes 800 to 1,500 in the first 20 s and then stops. Its threshold is 62% of a core, so a cluster
that is sized to run near that pays in tail latency long before it runs out of CPU. How much of that run's p99 of 614 ms was the
moves' doing was not measured. With [the new balancer](../decisions/shedding-in-time.md), 112 cores made 466 moves in the first 10 s and one in the next 170.

## A busy log starved its own checkpoints
On 64 cores (d489691) each node wrote about 110 MB of log a second. After two minutes no node's log had shrunk much, and after
160 s three disks were full. The count of pages written stood still, while the checkpointer's thread had read 80 GB.

It was purging. We asked `raft-engine` for a purge every 512 MB, and it copies whatever it finds alive at ten purges in a row. Here
that was 45 s, and a checkpoint begins at an age of 36 to 60 s. So it copied the live log, on the thread whose checkpoints would have
trimmed it, which left more to copy. Runs of 60 s, or on more machines, had never got there.

| option | |
| --- | --- |
| purges at least 20 s apart | chosen: the copied log fell from 0.7 to 5.8 GB a node to 3 MB, and no disk filled. A busy node keeps up to 20 s more of dead log |
| a thread of its own for purges | not built: the copying would remain. It would still help where a copy lags for minutes, since that case is left |
| earlier checkpoints | not tried: they [cost CPU](../decisions/cost-of-an-event.md) |

## A saturated machine stayed saturated
In that run the slowest machine was behind from the first seconds. It should have run 140,000 events/s. It ran 38,000, and refused
530,000 calls a second as `overloaded`, since clients send them again. Its profile was flat, and much of it the gateway's. The other
seven had lanes at 60 to 72%, yet it nearly stopped shedding: a move must go to a shard that runs *fewer* events, and by then none did.

We guessed that this rule was the trouble, and let a lane that is saturated alone count as running what an average lane would on its
CPU. The model of a slow lane passed with it. The machines did not: the slow one ended with a fifth fewer contexts and still ran 40,000,
and two others saturated too. With the tunnel and what their hosts withheld, the machines were about 80% busy, so there was
less room than the lanes showed. The change was dropped.

On 80 cores, with the rule as it was, six of ten machines ended so. Leaders lost their copies' answers (86 elections), and the
cluster ran 690,000 events/s in the second minute. That run began with a backlog, for our own copying of files slowed
the load machines. So a backlog can be enough to tip a cluster that has the cores for the load.

## With a line outside the door
Refusals were then [redesigned](../decisions/a-line-outside.md). Large machines were scarce at first, so we began with a quarter of the peak: 75 regions, 500,000 players
and 375,000 events/s, on five machines whose nodes were held to two cores. Old and new ran on the same machines, once each.

| thousands of events/s run, at | 20 s | 40 s | 60 s | 80 s | 100 s | 120 s | the slowest node, at its worst after 20 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before 6290dc1 (not checked) | 286 | 212 | 134 | 99 | 125 | 90 | 8 |
| 7441460 (only *waits* and *moves* broken) | 310 | 312 | 291 | 309 | 284 | 260 | 41 |

Then the whole peak of 1,500,000. The three runs on 64 cores had the same machines for their nodes.

| thousands of events/s run; refused | 20 s | 60 s | 120 s | 180 s | 220 s |
| --- | --- | --- | --- | --- | --- |
| 64 cores, 7441460 | 1,421; 382 | 1,405; 1,008 | 1,332; 1,934 | | |
| 64 cores, 967baa7 | 1,480; 237 | 1,405; 502 | 1,253; 1,522 | | |
| the same, for longer | 1,485; 265 | 1,365; 927 | 1,319; 2,052 | 1,230; 1,413 | 1,277; 1,711 |
| 80 cores, 967baa7 | 1,499; 0 | 1,500; 0 | 1,500; 0 | | |

No run had an election while its disks had room. A saturated machine now runs 90,000 to 180,000 events/s, where it ran 38,000. The runs of one
commit differ as much as the commits do, so they say nothing of held refusals, which came between the two.

- **The balancer was left alone.** On 80 cores the slow machines shed as they should. On 64 every machine was 91 to 99% busy when we looked, for the tunnel and the
  host took about two of its eight cores. There were tens of seconds in which one machine had 300,000 calls open and the others a tenth of their CPU
  to spare. Counting refused calls as load might use that, and was not tried.
- **Speed still sinks by about 15%,** as refusals and open calls grow. In the slowest node's profile no function of ours had over 2.5%, which was the gateway's scan for timeouts.
- **Checkpoints starve (not fixed).** We had taken runs of 120 s for proof, until we noticed that free disk was still falling at their end. All nodes together wrote
  about 350,000 pages a second on 80 cores, and 190,000 on 64. A node has one thread for that, at a lower priority, and it got 30 to 60% of a core. At 220 s the oldest log
  file on one node was 200 s old, and the 25 GB disks were full. Pending changes are bounded at 768 MB for each copy, but 40 copies make that all of a machine's memory.
  A node now has a thread for every two lanes, **which was not measured**. Also to try: the usual priority for a checkpoint that is late, and a bound for the whole node that turns calls away. On 80 cores the
  disk's use was still growing too at 120 s, though more slowly, so a longer run is needed there.
- **Then the nodes died,** though a full disk should cost only time. Their own log went to that disk, and the one that we read ended in mid-line. The logging library complains of a failed write on standard error,
  and panics if that fails too. A node with its standard error on `/dev/full` did the same. It now loses the line and carries on.

On 15 one-core machines, the festival for 20 overloaded the cluster only once a machine had been killed at its peak. One machine then made over half of the
refusals for 30 s, while the balancer made 20 moves in all, and its players waited for up to 36 s. The shortfall was under a tenth of the load, but fell on few.
Whether the others had room was not measured.

## Twenty thousand sockets (not fixed)
On one machine, outputs came 8.7 ms after the reply at p99. On separate ones, both runs lost tens of thousands of connections and
events waited for seconds, while the nodes' lanes were under half busy when we looked. The one thread of each load machine's tunnel was
80% busy, and the worse machine's host withheld a third of its time. A third load machine did not cure it.

Our guess, from reading: the client pings a quiet socket every 200 ms and leaves a node after a second of silence, so a network that is
short of packets gets more of them, and then a wave of new connections. A longer `silence` was not tried. In the first run the checker
found gaps in subscriptions. Outputs were up to 20 s late there, and only 10 s are promised to a subscriber that resumes, but the
history was not kept, so we could not confirm that each gap was of that kind.

The guess was wrong about whose pings they were, and the gaps have been explained since: see [reconnect storms](../decisions/reconnect-storms.md).

## Earlier runs
All of these came before the line outside the door. [`docs/performance.md`](2027-01-02-performance.md#on-separate-machines) explains the columns and the names
of the checks. *Safety only* means that the promises about waiting were not checked, because that took too long.

### The whole peak
| scenario | cores | commit | s | p50 ms | worst 10 s p99 | µs an event | GB | moves | result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `full-peak` | 80 | 93d1c98* | 120 | | **91,000** | 64.5 | 88 | 4,095 | **collapsed**: 830,000 events/s on average |
| `full-peak` | 64 | d489691 | 180 | 92 | **172,000** | 38.6 | 92 | over 1,400 | **collapsed**: 1.22 million, and three disks filled |
| `full-peak` | 64 | 93d1c98*, and a change to the balancer that was dropped | 180 | | **143,000** | 35.8 | 118 | 3,830 | **collapsed**: 1.26 million |

Those were not checked, though *waits* was plainly broken. Where no p50 is given, the p99 is the worst load machine's. The runs below carried 80 and 64 cores
for a minute, on other machines.

| earlier runs | cores | commit | s | node flags | p50 ms | worst 10 s p99 | µs an event | GB | check |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `full-peak` | 112 | 469397e | 180¹ | | 23 | 80 | 33.0 | 75 | passed |
| `full-peak` | 112 | 8e03635 | 180 | | 24 | 283 | 33.3 | 67 | *moves* broken (377 ms) |
| `full-peak` | 80 | 25bb3c8 | 60 | | 38 | 324 | 28.0 | 70 | not finished in time; pauses of 562 ms |
| `full-peak` | 64 | 469397e | 60 | | 87 | 614 | 27.1 | 80 | safety only; pauses of 719 ms |
| `full-peak-festival` | 112 | 8e03635 | 180 | | 25 | 737 | 32.5 | 77 | *moves* broken |
| `full-peak-festival` | 112 | 469397e | 180 | A, eager | 29 | 274 | 30.9 | 73 | *moves* broken |
| `full-peak` | 112 | 5caaf9f | 50 | | 28 | 258 | 32.4 | 59 | safety only; pauses of 613 ms |
| `full-peak` | 112 | 5caaf9f | 40² | A | 31 | 90 | 31.7 | 70 | safety only |
| `full-peak` | 112 | 5caaf9f | 40² | A, eager | 32 | 1,343 | 32.3 | 65 | safety only |
| `full-peak` | 112 | d8c1b38 | 30 | `--gather-us 300`, tick 1 ms | 32 | 133 | 34.6 | 62 | safety only |

A is `--batch-us 12000 --gather-us 2000`, and eager is `--eager-replication`. ¹ The load began 4 to 7 s late. ² One load
machine was also checking earlier runs. The very first run, on 177cf71, failed in its set-up.

### Many small machines
In the first row, 14 of the 50 machines were larger ones with the node held to one core, which flatters them.

| machines | festival | commit | p50 ms | worst 10 s p99 | of ordinary play | longest wait | check |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 50 | whole | 25bb3c8 | 10.5 | 438 | 79 | 2.3 s | *moves* (349 ms) and *bystanders* (624 of 12 million) broken |
| 20 | 40% | 469397e | 9.3 | 64 | 59 | 0.24 s | *moves* broken (travel elsewhere waited over 200 ms) |
| 20 | 40%; eager, `--gather-us 2000` | 8e03635 | 11.0 | 115 | 81 | 0.43 s | *moves* broken |
| 20 | whole | d8c1b38 | 28 | 16,646 | 1,884 | 27 s | *waits*, *bystanders* and *moves* broken |
| 20 | whole | 8e03635 | 29 | 16,122 | 3,965 | 27 s | *waits*, *bystanders* and *moves* broken |

The whole festival fills 20 such machines, and **a kill in a full cluster makes events wait for half a minute**. It
happened twice. In a third such run (999519b) the p99 of the festival's load machine stayed under 310 ms, but our script
ended it before it had written its history.

The next runs were on 50 machines that all had one core, for 170 s (145 in the first row), with the nodes logging each move's
steps. Each row adds [a change](../decisions/shedding-in-time.md) and is one run. The second also took in changes to the intake. The
machines are not those of the table above, and the old code was not run on them.

| change | p50 ms | worst 10 s p99 | play; festival; main stage | pause p99: hot; fold | longest wait | check |
| --- | --- | --- | --- | --- | --- | --- |
| surges, strain, 32 moves at once | 16.6 | **385** | 81; 504; 303 | 199; **326** | 2.1 s | *moves* and *bystanders* (29 events) broken |
| 4 at once unless urgent; slower folds | 14.5 | **754** | 471; 860; 483 | 146; 238 | 1.3 s | *moves* broken |
| a starved lane counts threefold ¹ | 20.5 | **1,376** | 328; 1,180; 1,425 | 141; 116 | 3.0 s | *moves* broken |
| a rising shard sheds at 50% ¹ | 22.3 | **170** | 92; 205; 262 | 135; 159 | 3.1 s | *moves* (6 of 338) and *bystanders* (2,816 events) broken |

¹ A load machine was checking the run before for the first 25 s. One more run, of the first row's code, was ended by our script
before it had written its figures.

In the third, the main stage alone saturated a slow machine. In the last, bystanders waited while one machine's links to four others
were silent for 3 s, for a reason that we don't know.
