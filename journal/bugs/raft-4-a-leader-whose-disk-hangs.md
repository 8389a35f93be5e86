# raft-4: a replica whose reads hang took the lead, and kept it

2027-01-02 · replication · current

## How it showed
One node's reads hung, as on a failing disk or a stalled volume. The cluster handed it its shard back, and nothing was served for as long as that lasted, beside four sound replicas.
The same followed if it won an election, or if a serving leader's page store hung.

## Cause
A transfer went ahead after 2 s whether or not the transferee was ready, and at once if the tail was short. The new leader sent heartbeats, so nobody deposed it. Its only way out looked at
the log's flushes alone, and was closed to a leader that did not serve.

## Fix
- Each replica measures how long it has waited for its disk (`replica/stuck_disk.rs`): in one read of a side job, for a thread while none of its side jobs gets on, or for one job of the page store.
  Time spent computing does not count, so a long tail is not taken for a hang. A side job that was called off still counts, so the replica stays *stuck* until the read ends.
- Acknowledgements carry that wait. After 3 s the follower is not healthy, as long as the others can do without it. It is not handed the lead, and is replaced after a minute.
- A transferee that is not ready after 2 s gets the lead only if its disk is getting on.
- A leader that has waited for 3 s hands over, whether it serves or not. It never just resigns, since on equally slow disks the next leader would only begin the same work again.
  For the same reason its patience doubles with each such handover, until it has saved a checkpoint.

## Test
`stuck_disks.rs` in the replica's group tests. Two of them were the bug's expected failures, and four fail if no wait counts as stuck.

`a_replica_whose_page_store_hangs_stops_acknowledging` waited for a leader with a hanging page store to run out of room, which now hands over first. It keeps its assertion, and prevents the handover.

## What remains
Each replica that hangs in turn costs its shard up to 3 s more. If no follower is fit, the leader stays. A hanging read on the lane itself stops the whole lane, which then fails over as before.

## Cost
An `ack` has two more bytes, under peer protocol 7. A disk that takes over 3 s for one read or one write of images now costs a handover, and counts against `tolerates` meanwhile.

## A second opinion
`a_replica_whose_page_store_hangs_stops_acknowledging` is as strict as before. It keeps every assertion, and the handover that it now prevents has a test of its own.
By reading, disks that are all slow together cause no handover, since a follower that is stuck too is not chosen. If they are slow in turn, each checkpoint can cost several, because the patience starts afresh with it. That was not run.
The reproduction `raft_reads_hang` passes.
