# stall-1: a leader that can't read its own log keeps the lead

This bug is open.

## How it showed
In [strained seed](simulator.md#strained-seeds) 9,300,001,547, at d676f8e2, a node's reads all failed as if it could open no more files. One of its shards went on replicating, but answered nothing for over 10 s.
Its other shards got new leaders. The seed's run has since changed, and passes.

## Cause
This is by reading, and a script that was built on it shows the same stall. An entry that the leader has flushed may leave its memory before it commits, if the replica's cache is full. The leader must then read it back to apply it (`apply_committed`).
If that read fails for a reason that may pass, it is tried again at each heartbeat, for ever. A leader hands over when its disk *hangs*, but a read that fails at once counts as no wait.

Nothing is lost, and the shard goes on as soon as the node can read.

## Why it is open
No fix has been tried yet. The time since applying first failed should count in `is_log_stuck`, so that the leader hands over as it does for a flush that hangs.

## Test
`open_bugs::a_leader_that_cannot_read_it_back_hands_over`, in the simulator's scripts, is expected to fail. Its control has the same event, with reads that succeed.
