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

So the weakness remains, and whoever loads a large world should open its regions first, and wait a moment.

## The checker took minutes
It judged each move by looking at every event of the 20 s around it, and a run at the whole peak has thousands of moves
among 27 million checked events. It now looks first at the few slow events, which alone can change a verdict. A run with
about 900 moves among 21 million events takes 40 s. One with 4,000 moves and a p99 of half a second still had not finished after ten
minutes, so only its safety was checked.

## Shorter waits made latency longer
We guessed that the nodes' gathering of work was much of the 24 ms median at the whole peak. With `--gather-us 300` and
the runner's tick halved, the median rose to 32 ms: these machines pay for each packet in a tunnel that has one thread.
With `--gather-us 2000 --batch-us 12000` packets fell by 39%, and the median was 31 ms. The defaults stay.

## The balancer is restless when every core is warm (not fixed)
On 64 cores at the whole peak it made 4,210 moves in a minute, with nowhere better to go, and their pause at p99 was
719 ms. On 112 cores it makes 800 to 1,500 in the first 20 s and then stops. Its threshold is 62% of a core, so a cluster
that is sized to run near that pays in tail latency long before it runs out of CPU. How much of that run's p99 of 614 ms was the
moves' doing was not measured. The next thing to try is to shed only towards a core that has been cool for some seconds.
