# field-13: rollback guards that a cleaner removed went unnoticed

2027-01-09 · replication · current

## How it showed
A model removed the guards of running nodes, as a cleaner of shared memory does. Later, four running nodes of five did not serve.

## Cause
A node went on writing to its open, unlinked files, so its next restart looked like a reboot.

## Fix
Once a second, the log's thread records again each mark whose file has no link left. A look at each flush was rejected: it would miss idle shards, and cost every commit a system call.

## Test
`a_rollback_guard_that_is_swept_away_under_a_running_node_is_put_back` in `crates/storage/tests/files.rs`, which failed first.

## Cost
One `fstat` a second for each replica, and the log's thread waits with a timeout. A node that ends within a second of the sweep still restarts unverified.
