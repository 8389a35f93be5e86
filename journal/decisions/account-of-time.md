# An account of all time

2027-01-01 · testing and measuring · current

**The problem.** Nothing could say why an event was slow. There was one histogram of whole calls, every diagnosis in this
journal came from a patch that was thrown away, and several spikes were left as "cause unknown". The coming work on the
lane's loop needs an instrument that is true, that costs little when an event costs 2 µs, and that outlives the intake.
[`docs/latency.md`](../../docs/monitoring.md) says what was built.

## Options

Only the chosen ones were built, so the costs of the others are estimates.

| question | option | for and against |
| --- | --- | --- |
| What does a call keep? | A reading of the clock at each stage | Ten readings of 25 ns are an eighth of a 2 µs event. And "queued for 30 ms" does not say whether a handler or another process had the core. |
| | The lane's running totals at each stage | It gives causes, but at 80 bytes a stage. |
| | **Moments that the ledger has read anyway, and a timeline on the lane** | 40 bytes at the gateway and about 50 at the leader. The timeline is searched only for batches and slow calls. |
| How does the leader know when a request came? | The engine carries it | It would run through the intake, which is to be replaced. |
| | **The lane keeps requests in order of arrival** | Most are answered in that order, so it is one comparison. The engine reports only the waits of jobs that it parked. |
| What is the network's part? | Compare wall clocks | They differ by as much as is to be measured. |
| | The kernel's receive timestamps | On TCP a read gives that of its newest bytes, and the oldest are the ones that matter. |
| | The round trip less the far end's time | Then a stalled lane, which has not read the packet yet, looks like a slow link. |
| | **The same, less what both lanes can have added** | A packet says how long it waited to be written, and a lane knows when it last found nothing to read. It errs towards blaming a busy lane. |
| Work, or no core? | Ask the kernel at every change of activity | Two system calls a dozen times a turn. |
| | **Ask after a stretch of 250 µs** | A wait that matters is longer than that. |
| Which calls are explained? | All over a fixed threshold | On a saturated lane that is all of them. |
| | **A threshold that follows the lane's own latencies** | See below. |

The network between the runner and a node is left as `unknown`, since the node's last step of writing can't be told from it.

## What was measured

All runs had every node and the runner on eight cores of a machine whose other cores were busy, so the latencies are poor,
and they differ severalfold between runs. No run here checked answers.

| run | slowest 1%: mean | unattributed | in its worst 10 s | largest causes |
| --- | --- | --- | --- | --- |
| `convoy`, first version | 24 ms | 2.5% | 4.8% | `events`, `other_shard` and `replication` at the hot room's node |
| `convoy`, final | 143 ms | 0.6% | 1.7% | `events` at that node, 52% |
| `failures`, first version | 13 s | **46.6%** | 56% | `unknown` |
| `failures`, with all but the final threshold; the cluster collapsed at the first kill | 88 s | 0.2% | 8.7% | the runner's own lateness, 84% |
| `failures`, final | 17 s | 0.9% | 6.1% | `earlier_call` 55%, `overloaded` 15%, the runner 20% |

In `failures` the slowest 1% all come after every node has been killed, when the backlog overloads these eight cores. The
other faults show in their windows: `silent_node` for the pause, and `election` for the cut and the wipe.

**The cost,** on `trade` at 90,000 events/s in three alternating pairs of runs: 58.3, 58.8 and 60.6 µs of CPU an event before,
and 63.3, 60.4 and 60.1 after. The medians differ by 2.7%, which is within the noise, and "after" also has the assertions
and the restructuring of the same days. In a profile the account's own functions and all readings of the clock took 2.2% of
the nodes' time, without what they allocate. The runner went from 5.6 to 6.5 µs an event. The benchmark was not run at its full rate.

## What was guessed wrong

- **That calls in an overload would explain themselves like any others.** Most of their time is in sendings that get no answer, or
  an error without stages. Three changes were made together, so their parts are not known. A call that is sent again is now
  explained by whichever response comes. Every call over 250 ms is explained. And the runner puts a call's unexplained time
  down to `earlier_call` while its client's earlier call is open. That last one is a fact about order and not a measurement of
  place, and it probably accounts for most of the fall from 46.6%. So in a collapse the report says that calls waited for one another
  and for an overloaded node, but not in which buffer they lay.
- **That a slowly moving threshold would do.** At first it doubled with every 65,536 calls that were explained beyond the allowance, and fell
  as slowly. It rose too late on `trade`, where the account's functions took over 4% of the profile. And after a backlog it stayed high, so that 76% of a
  later window was unattributed. Made eight times as quick, it no longer settled in its unit test. Now it rises step by step, but is never above
  the latency that the allowed number of calls reached in the last half second. Calls of one frame and one batch also share their spans.
- **That every reply has stages.** The simulator's check at once found the reads of a backup, which have none, and should not.

## What `trade` leaves unattributed
For two runs on eight shared cores, the runner was patched to split `unknown` in three. These are shares of the slowest 1%, for the run and for its worst 10 s.

| part | 90,000 events/s | 48,000 events/s, with far less of the cores |
| --- | --- | --- |
| replies without stages, which the lane's threshold passed over | 1.0%, 4.0% | 0.1%, 0.1% |
| at most the runner's last sleep, in which it may have waited for a core | 0.0%, 0.1% | 0.1%, 0.1% |
| the rest of replies with stages | 0.8%, 2.5% | 4.2%, 5.3% |

We had guessed at the runner's sleep, which is not the cause. The first part is the price of the threshold: a lane that has more than its share of the cluster's slowest calls
explains only some. The last grows as cores get scarce. That fits a lane that loses its core between explaining a reply and writing it, which no reply can
tell of itself, but it was not shown. Neither run reached 16%, and nothing was changed.

## Left

`events` does not name the handler, since that would take a reading of the clock for each call. `other_shard` is not split by
what the called shard did. The planted causes are checked through replies and `GET /v1/why`; of them, only a slow link is
also checked through the runner's report.
