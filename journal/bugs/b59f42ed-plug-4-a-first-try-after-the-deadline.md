# plug-4: a task is tried long after its deadline

2027-01-10 · tasks · open

**Who found it.** A model that wrote none of the code, on real nodes.

**How it shows.** Three contexts on three shards of one node start a task each, with a `concurrency` of 1 and a deadline of 3 s. The provider takes 6 s. The tasks are first tried after 0, 6 and 12 s, and none is parked. On one shard, the two that must wait are parked and never tried. So placement decides whether the outside hears of an order that is too late.

**The promise.** N94: a task is parked if its deadline leaves no time for its next try.

**Cause.** `Tasks::start_try` checks the deadline when the engine hands a try out, and each shard hands out a kind's whole `concurrency`. The tries then queue for the node's places in `run` in `crates/node/src/tasks.rs`, which does not know the deadline. The wait can be a `timeout` for each other shard that the node leads.

**A fix for its kind.** Give `TaskTry` the time that is left. End a try that has no place by then as failed, so that the engine parks it.

**Check.** `task_is_first_tried_after_its_deadline`. The bug is open.
