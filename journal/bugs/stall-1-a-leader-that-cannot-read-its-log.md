# stall-1: a leader that can't read its own log keeps the lead

2027-01-02 · replication · current

## How it showed
In [strained seed](../decisions/simulator.md#strained-seeds) 9,300,001,547, at d676f8e2, a node's reads all failed as if it could open no more files. One of its shards went on replicating, but answered nothing for over 10 s.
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

## A second opinion
**It broke.** A leader also resigned if only a few of its reads failed, while its next commit waited for a snapshot that took more than 3 s. Nobody else could be elected, and the segment that was being sent started over in each term.
With 3 reads in 100 failing, a shard that had answered after 6.3 s before the fix gave no answer in 90 s. Now whatever a leader reads for a follower starts its 3 s afresh, unless committed entries wait to be applied.
`a_leader_that_fails_only_some_reads_finishes_the_snapshot_that_its_commits_need` fails without that. By reading, it has a cost: a leader that can read its segments but not an entry that it must send resigns only once its snapshots have been sent.

At d676f8e2, seed 9,300,001,547 still fails `waits`. With only the mended fix applied there, the leader resigns 3.3 s after its reads begin to fail, and the seed passes.

These ran in the simulator for 40 s each, with one large event after another, both kinds of read, and both passing and device errors. Every run passed the checks at its end.

| whose reads all fail | longest wait |
| --- | --- |
| the leader's, of three or five voters; or of five, with a follower's too, or with a follower dead | 3.5 s |
| the leader's, with two of five voters dead | 3.4 s, or until it can read if only it has the entry |
| those of all voters, or of a sole one | until they can read, as before the fix, and at most 0.8 s more |

By reading, a follower that no commit needs can't catch up from such a leader, until a commit needs it or the leader fails to load a new checkpoint, and resigns.

## A reading of that mend
Another model has since read the mend, and found nothing wrong. It can only put a resignation off, and only while `repair_bytes_read` grows. That takes a read from the disk that succeeds: entries from the cache and
chunks that are sent again don't count, and a read that fails does not start a snapshot over. So a leader whose reads all fail resigns as before. Its tests were run, and no new one was written.
