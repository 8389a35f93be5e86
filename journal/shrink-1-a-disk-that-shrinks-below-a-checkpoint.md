# shrink-1: a disk that shrinks below what a checkpoint owes stops its shard

This bug is open.

## How it showed
An early [strained seed](simulator.md#strained-seeds) stalled when its disks got their size only after its contexts had been written. That was put down to the model, but another program that fills the disks does the same.

In a script, one event changes 160 pages that take 0.5 MB. Then each disk is left twice as much free as it holds. The shard answers neither a read nor a deletion in the next two minutes, although `status` advises deleting contexts.
It also stalled with three times as much free, and went on with five times. Once the disks have room again it goes on by itself, and nothing is lost.

## Cause
Events are admitted by [what the next checkpoint owes](../docs/budgets.md#what-a-checkpoint-owes), against the room that there is at that time. If the room shrinks afterwards, the debt stays. The checkpoint's images fill the log
until credit ends, and only its manifest would free anything. It is the stall of [raft-3](disk-7-raft-3-checkpoint-does-not-fit.md) by another way. It needs the leader's disk and enough others to shrink within one period of checkpoints,
or while one is running. A replica may owe up to a third of its room, so the disks must lose most of what they had free.

## Why it is open
No fix was tried. The store has not been given the writes to the pages that the engine keeps, so a running leader can't write deltas in place of their images. A new leader can. So a leader might end its term as soon as it
owes more than fits. But the images that are in the log by then would still take their room, and a disk whose free space swings would cause elections. That needs a design, and long runs of the seeds.

## Test
`room::disks_that_shrink_below_what_a_checkpoint_owes_serve_reads_and_deletions`, in the simulator's scripts, is expected to fail. Its control has the same disks and owes one page. Both demand that the shard goes on once there is room.
