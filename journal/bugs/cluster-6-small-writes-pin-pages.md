# cluster-6: ordinary events take a node to many times `--memory-mib`

2027-01-02 · disks · current

## How it showed

`cluster_memory_cold_writes`: "with --memory-mib 128 the node took 574 MB". `cluster_memory_wide_read`: 605 MB.

## Cause

A small page that is written to was always kept by the engine, and so could not be evicted until the next checkpoint had ended. Even a read leaves a retry
record. So 100 bytes of log pinned 4 KiB of memory, and nothing held events back. And nothing was evicted during a run, however much it loaded.

## Fix

Between two checkpoints the engine keeps pages only up to half of its memory, since those of the running checkpoint are pinned too. The store gets the
writes to all others, which can be evicted as soon as those have committed. It is the count of [disk-7](disk-7-raft-3-checkpoint-does-not-fit.md).

The proposal was to start no events while memory is short during a checkpoint. That closes the shard for most of each checkpoint, which is
[raft-9](raft-9-every-checkpoint-closes-its-shard.md).

Once a run has loaded a quarter of the engine's memory, each further page is only *passing* (`engine/src/run/passing.rs`). It is evicted during the run, when the handler
has no reference to it left and has not written to it. So no event is refused, and no limit depends on where contexts live. At first each run of a job could keep
another quarter, and the wide read took 334 MB. Counting from the bound instead made the reruns after each wait for a load so slow that the read had no outcome. So a run that has
let pages go now waits for no more loads.

## Test

`full_disks::small_writes_to_a_world_that_is_larger_than_memory_keep_few_pages_resident` and
`full_disks::one_event_reads_a_world_that_is_larger_than_memory_a_part_at_a_time` in the simulator's scripts. Both fail at f884216.

Afterwards `cluster_memory_cold_writes` gives "300 events in 7 s; with --memory-mib 128 the node took 111 MB", and `cluster_memory_wide_read` takes 117 MB.

## Cost

When more than that is written to in one period, the checkpoint reads the further pages from the disk to image them, or gives them deltas. A run that goes
over more than its share twice loads those pages twice.

## What is left

The pages that one event writes, or locks for an event of another shard, or holds references to, all stay resident until it ends.

## A second opinion

No way to a stale slot was found, by reading every holder of one or by these runs. With the engine changed so that *every* page that a run loads is passing, and is let go at the next load,
400 seeds of the simulator passed (over 8,000 evictions within runs), and so did 150 of the storm test (over 1,000). `references_and_undone_writes_stay_right_while_a_run_lets_pages_go` is new: it keeps
references beyond their calls, and undoes writes, within `at_once`.

`engine_model` failed twice with `handler_failed`. In the event that was examined, a method swallowed an error and so dropped a parcel, which is [now rejected](features-4-dropped-parcel.md). The model
did not know that, and does now. The one run since then passed. `cluster_memory_cold_writes` takes 122 MB, and `cluster_memory_wide_read` 117.
