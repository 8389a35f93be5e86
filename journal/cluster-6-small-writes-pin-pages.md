# cluster-6: ordinary events take a node to many times `--memory-mib`

## How it showed

`cluster_memory_cold_writes`: "with --memory-mib 128 the node took 574 MB".

## Cause

A small page that is written to was always kept by the engine, and so could not be evicted until the next checkpoint had ended. Even a read leaves a retry
record. So 100 bytes of log pinned 4 KiB of memory, and nothing held events back.

## Fix

Between two checkpoints the engine keeps pages only up to half of its memory, since those of the running checkpoint are pinned too. The store gets the
writes to all others, which can be evicted as soon as those have committed. It is the count of [disk-7](disk-7-raft-3-checkpoint-does-not-fit.md).

The proposal was to start no events while memory is short during a checkpoint. That closes the shard for most of each checkpoint, which is
[raft-9](raft-9-every-checkpoint-closes-its-shard.md).

## Test

`room::small_writes_to_a_world_that_is_larger_than_memory_keep_few_pages_resident` in the simulator's scripts.

Afterwards `cluster_memory_cold_writes` gives "300 events in 7 s; with --memory-mib 128 the node took 111 MB".

## Cost

When more than that is written to in one period, the checkpoint reads the further pages from the disk to image them, or gives them deltas.
