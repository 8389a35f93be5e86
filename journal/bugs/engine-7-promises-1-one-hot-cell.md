# engine-7, promises-1: events across shards that wanted one cell all but stopped

2027-01-02 · flow control · current

**How it showed.** 8,000 clients each sent one event that updates a `Value` on another shard. After 10 s, 7,924 had neither an outcome nor `"taken":false`
(`engine_hot_cell`). At 1,000 such events a second, calls waited for minutes.

**Cause.** There were two. The end of each intent woke every branch that waited for the cell, and each ran again and looked through the claims of all the others,
so a turn cost time in the square of the crowd. And only a call that had not started could be declined, while any number could start.

**Fix.**
- Branches that wait for one cell form a *line*, by age (`engine/src/job/lines.rs`). Only the first four claim the cell and are woken. An attempt that times out
  there becomes a dry run as before, and that keeps the event's place in the line while it holds nothing.
- A client's call that has started is declined once it is 3 s old, like a queued one, if it has waited for a quarter of a second behind an *older event that
  is waiting too*: in a line, behind a claim, or behind its client's previous call. The shard where it waits decides that, and answers `CrowdedOut`. So the oldest
  event is never declined, nor one that is just about to get the cell, nor one that is merely slow. Follow-ups, timers and operators' requests never are.

**Why a declined job is never applied (P61).** A numbered sending is taken in by one engine, once, and then belongs to one job. An event takes effect only by that job's
last run, whose batch has the decision. Declining retires the job, and no other job can decide its attempts, since an attempt's id is new each time and dies with
its term. So its intents are aborted, by message or by presumption, whatever is lost and whoever leads later. That needs no commit. The gateway still withholds
`"taken":false` from a call that has had any other sending. The client's later calls find no predecessor, and are answered as out of order.

**Tests.** `testing/sim/tests/scripts/hot_cells.rs`: crowds at a callee and at a callee's callee, deep pipelines, and a crowd that never gives up. The first two give up
what is declined, and a replay without those events must explain all that is left.

**Cost.** `Prepare` has one more field and its answer one more variant, within peer protocol 7. The waiting jobs are looked through four times a second, and not once.
A call that has waited for 3 s behind its predecessor is now declined even if that one waits for a failed machine, so its client pauses for up to half a second more.

**Not chosen.** A limit on each home's jobs does nothing against thousands of homes. If the coordinator declined by age alone, it would under steady overload decline each event
just as it got the cell, and no event of over 3 s could ever end.

**What remains.** The cell still serves one event in two commits, so clients that never give up wait for the backlog. Events whose hot cell is at their own
home, and is read before a call and written after it, are declined in the same way but form no line.

**A second opinion.** No way was found to apply a declined call. A new script has a crowd amid repeated packets, while the coordinator or a callee fails. Moves were only read. A job may now also be declined with a sending that has no number, but the gateway holds such a call to be in doubt, or it is a direct call, which no
link can repeat. Copies that have joined one job are declined together, and a copy that is still queued is not declined. A `CrowdedOut` for an earlier attempt, or after the final answer, is ignored.

## cell-1: a crowd that never gives up
`a_crowd_that_never_gives_up_has_its_outcomes_within_10_s` shows the wait for the backlog, and is expected to fail. Events that each read and write one cell conflict, so they take turns, and a turn takes some time.
If none of them is ever given up, some number of them therefore takes longer than any bound. A faster turn would only raise that number. What the protocol promises under overload is an outcome or `"taken":false`, and that holds.
