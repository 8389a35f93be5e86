# stall-1: a leader that can't read its own log keeps the lead

## How it showed
In [strained seed](simulator.md#strained-seeds) 9,300,001,547, at d676f8e2, a node's reads all failed as if it could open no more files. One of its shards went on replicating, but answered nothing for over 10 s.
Its other shards got new leaders. The seed's run has since changed, and passes.

## Cause
This is by reading, and a script that was built on it shows the same stall. An entry that the leader has flushed may leave its memory before it commits, if the replica's cache is full. The leader must then read it back to apply it (`apply_committed`).
If that read fails for a reason that may pass, it is tried again at each heartbeat, for ever. A leader hands over when its disk *hangs*, but a read that fails at once counts as no wait.

The same happens if the leader must read an entry back to send it to the followers that its commit needs. They answer its heartbeats, so nothing deposes it.

Nothing was lost, and the shard went on as soon as the node could read.

## Fix
A leader notes when such a read first failed, and when one last did, for as long as it has entries to apply and applies none. Once the two are six election timeouts apart, which is what a hanging disk is allowed, it resigns.
It can't serve again until it can read, since a replica must read its tail to get ready to lead. A read that fails only for a follower that no commit needs deposes nobody, since entries are still applied.

The first plan was to count that time in `is_log_stuck`, and so to hand over. It was dropped after reading `is_drained`: a handover ends only when the leader has sent and applied its whole log, which is just what it can't do.

Checkpoints don't have this flaw, since one that fails to read starts over without reading.

## Test
`failed_reads.rs`, in the simulator's scripts, has a test for each of the two reads. Both failed before the fix, and pass with it. Their control has the same events, with reads that succeed.

## Cost
The shard waits for 3 s and an election. No format or message has changed, and nothing is done unless a read fails.
