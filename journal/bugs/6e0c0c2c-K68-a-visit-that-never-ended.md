# K68: a visit whose `#[on_leave]` panicked never ended

2027-01-09 · timers, follow-ups, tasks and names · current

**Who found it.** It was a known issue.

**How it showed.** The visit stayed in its `Presence`, and so took a place and was shown in mirrors.

**Cause.** The entry and the handler's effects were undone together.

**Fix.** After a failed lapse, a second event moves the entry to a hidden map. The dead letter's retry, or else the deletion, runs the handler once. Catching the panic was rejected, since a callee on another shard fails the whole event. A deletion is still rejected while the handler panics: going on would destroy the state from which it is to return a player's goods.

**Tests.** `a_visit_lapses_though_its_handler_fails_and_that_runs_once_later`.

**Cost.** Two more reads for each deleted context that has a `Presence`.
