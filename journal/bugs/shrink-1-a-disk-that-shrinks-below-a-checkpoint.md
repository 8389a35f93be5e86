# shrink-1: a disk that shrinks below what a checkpoint owes stops its shard

2027-01-02 · disks · replaced in part by [More accidents of production](../decisions/more-accidents.md)

It is fixed for the pages that small writes have changed. [A part remains](#what-remains).

## How it showed
An early [strained seed](../decisions/simulator.md#strained-seeds) stalled when its disks got their size only after its contexts had been written. That was put down to the model, but another program that fills the disks does the same.

In a script, one event changes 160 pages that take 0.5 MB. Then each disk is left twice as much free as it holds. The shard answers neither a read nor a deletion in the next two minutes, although `status` advises deleting contexts.
It also stalled with three times as much free, and went on with five times. Once the disks have room again it goes on by itself, and nothing is lost.

## Cause
Events are admitted by [what the next checkpoint owes](../../docs/internals/storage.md#what-a-checkpoint-owes), against the room that there is at that time. If the room shrinks afterwards, the debt stays. The checkpoint's images fill the log
until credit ends, and only its manifest would free anything. It is the stall of [raft-3](disk-7-raft-3-checkpoint-does-not-fit.md) by another way. It needs the leader's disk and enough others to shrink within one period of checkpoints,
or while one is running. A replica may owe up to a third of its room, so the disks must lose most of what they had free.

## Fix
A small write owes a whole page only because the engine keeps that page, and the store was not given the write. A new leader has all writes from the log, and can write deltas.

- A leader proposes no more images once the kept pages that it has yet to image exceed its room, and ends its term at its next tick (`should_leave_checkpoint`). So the room is not spent on a checkpoint that can't end.
- It does so only if those pages are over twice what was logged, so the next leader always has less to write. It does not if there is no room at all, since no new leader could commit.
- Pages that the store keeps were written whole by the room at the checkpoint's start. They now get at most a third of the room that is left, and beyond that a delta.

A disk whose free space swings causes few elections. Pages are kept only up to a sixth of the room, so the room must fall to a sixth each time.

## Test
In the simulator's scripts, `full_disks::disks_that_shrink_below_what_a_checkpoint_owes_serve_reads_and_deletions` was the expected failure. It now also leaves the disks from a quarter to three times of what they hold.
`full_disks::disks_that_shrink_during_a_checkpoint_serve_reads_and_deletions` shrinks them once images are being written. Both fail without the fix, and the second also without its last part alone. It was not run on real nodes.

## Cost
One election for each such shard, in which its open calls are repeated. It may cut short a handover from a full disk that takes longer than a heartbeat. No format or message has changed.

## What remains
New data is in the log, and must be written twice more before the log can be trimmed: as images, and to segments. No delta makes it smaller. In a script, 64 KiB of it is checkpointed with 400 KiB free, but not with 160 KiB.
The same holds for many writes to few pages if the kept pages are under twice what was logged, and for the segments that a running checkpoint has begun to clean. Those two are by reading.

The shard could put its checkpoint off and spend the room on reads and deletions. But each of those is logged too, so that would only delay the stop, and it would never recover by itself. With no free space at all
nothing can commit. A fix needs room that is allocated beforehand, which no other program can take, and that is a change to how the log and the page store get their files. It was not tried.

`full_disks::disks_that_shrink_below_what_new_data_needs_serve_reads_and_deletions` is expected to fail. It also demands that the shard goes on once there is room, and has lost nothing.

## A second opinion
No way was found to make it cause needless or endless elections.

- On real nodes, `disk_full_of_pages`, `disk_full_checkpoint`, `disk_full_of_dead_log`, `disk_restart_leaks_log`, `disk_errors_in_log`, `raft_checkpoint_room` and `raft_large_event` passed. The first two and `raft_checkpoint_room`
  ran again with their logs searched, the last also on half the disk. Disks were often full, and no leader left a checkpoint. No real disk was shrunk.
- These seeds passed: 7000050000..7000051500, 9300000000..9300001200 and 40000000..40000800. So did 200 dense orchards, every sixteenth seed from 9500000000. In 12 of those a leader left a checkpoint, at most three times in a run,
  and only in runs whose disks had been shrunk.
- In scripts that were not kept, 1, 3 and 5 nodes with disks of 2 MiB and up to 540 leaves answered every one of 40 events that changed up to 450 pages. Shards of one and of three replicas served after their disks, or only the leader's, had shrunk.
- `full_disks::the_only_replica_of_a_shard_ends_one_term_when_its_disk_shrinks` now holds a sole replica to one election.

The author's tests were not run again without the fix.

## The reserve, in the simulator
Added on 2027-01-08. `full_disks::disks_that_another_program_fills_just_after_new_data_serve_reads_and_deletions` leaves each disk [its reserve](../decisions/more-accidents.md), without rounding that up to a MiB as a node does.
With four times the log it passed with 160 KiB free, and failed with none. The reserve is now eight times the log, and both pass. The older script takes the reserve too, and is still expected to fail.
