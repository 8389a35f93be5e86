# Legal states that could not be restored

2027-01-02 · backup and restore · current

## How it showed

Found by reading, but for the last. A context at `STATE_BYTES` with tasks, and a value of about `EVENT_BYTES`, stopped a restore halfway. A new cluster whose root has `version = 2`
refused it as `not_empty` once anything had read the root. A value of 30 MiB took 15 s to restore.

## Cause

A restore was held to a handler's limits, though parking a task adds a reason, and the event that ends a long value has other cells too. The first read of a root runs its upgrade, which writes.
Each stretch of a long value wrote all earlier ones again.

## Fix

A restore has bounds of its own, twice a handler's. Each stretch is a cell, and they are joined once.

An upgrade that finds the root without state leaves a digest of what it has written, in the cell `PRISTINE`. While the root's state still has that digest it counts as empty, and a restore
replaces it. A root whose upgrade creates children is not empty.

## Test

In `crates/runtime/tests/api/restores.rs`: `a_context_at_the_limit_of_its_state_is_restored_with_its_tasks`, `the_longest_value_that_an_event_can_write_is_restored` and
`a_root_that_was_only_read_is_still_empty_whatever_its_upgrade_wrote`. In `crates/engine/src/retry_records/tests.rs`: `a_long_value_is_logged_only_twice_when_it_is_restored`. Each fails without the fix.

## Cost

One new cell, at the root only, which is never backed up.

## Considered and not done

Not running the upgrade on an empty root would skip it for a root of version 1 whose fields all have their defaults. Undoing it after each read would show its random numbers and its time anew each time.

## A second opinion

Its tests pass. Two cases are open, each with a test in `crates/runtime/tests/api/restores.rs` that is expected to fail.

- restore-4: a root whose upgrade creates children is `not_empty` once anything has read it. A restore would have to prove that no such child has changed, on whatever shard, and then delete them all with their names
  and timers. That was not built. The refusal changes nothing.
  A digest at each child would not do either, since its timers, tasks and follow-ups change it with no call, and nothing tells their effects from confirmed ones. A wrong guess would delete confirmed state, which is worse than the refusal.
- tasks-1: a context whose state is full of tasks can't be deleted until some have ended, since the deletion writes each again as an orphan. It has [since been fixed](tasks-1-deleting-a-context-full-of-tasks.md).
