# What separate machines showed

The figures are in [`docs/performance.md`](../docs/performance.md#on-separate-machines). This is what went wrong on the way.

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

Regions are now [placed in the turn that creates them](shedding-in-time.md#new-regions), and the runner no longer waits. Five set-ups of two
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
moves' doing was not measured. With [the new balancer](shedding-in-time.md), 112 cores made 466 moves in the first 10 s and one in the next 170.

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
| earlier checkpoints | not tried: they [cost CPU](cost-of-an-event.md) |

## A saturated machine stays saturated (not fixed)
In that run the slowest machine was behind from the first seconds. It should have run 140,000 events/s. It ran 38,000, and refused
530,000 calls a second as `overloaded`, since clients send them again. Its profile was flat, and much of it the gateway's. The other
seven had lanes at 60 to 72%, yet it nearly stopped shedding: a move must go to a shard that runs *fewer* events, and by then none did.

We guessed that this rule was the trouble, and let a lane that is saturated alone count as running what an average lane would on its
CPU. The model of a slow lane passed with it. The machines did not: the slow one ended with a fifth fewer contexts and still ran 40,000,
and two others saturated too. With the tunnel and what their hosts withheld, the machines were about 80% busy, so there was
less room than the lanes showed. The change was dropped.

On 80 cores, with the rule as it was, six of ten machines ended so. Leaders lost their copies' answers (86 elections), and the
cluster ran 690,000 events/s in the second minute. That run began with a backlog, for our own copying of files slowed
the load machines. So a backlog can be enough to tip a cluster that has the cores for the load. The next things to try are to make a
refusal much cheaper, or a refused client much quieter, and to count refused calls as load. None was measured.

## Twenty thousand sockets (not fixed)
On one machine, outputs came 8.7 ms after the reply at p99. On separate ones, both runs lost tens of thousands of connections and
events waited for seconds, while the nodes' lanes were under half busy when we looked. The one thread of each load machine's tunnel was
80% busy, and the worse machine's host withheld a third of its time. A third load machine did not cure it.

Our guess, from reading: the client pings a quiet socket every 200 ms and leaves a node after a second of silence, so a network that is
short of packets gets more of them, and then a wave of new connections. A longer `silence` was not tried. In the first run the checker
found gaps in subscriptions. Outputs were up to 20 s late there, and only 10 s are promised to a subscriber that resumes, but the
history was not kept, so we could not confirm that each gap was of that kind.

The guess was wrong about whose pings they were, and the gaps have been explained since: see [reconnect storms](reconnect-storms.md).
