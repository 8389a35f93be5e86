# disk-7, raft-3: a checkpoint that does not fit stops every shard

2027-01-02 · disks · current

## How it showed

Small events on many contexts stopped all shards for good, with no fault and no growth, once the pages took an eighth to a quarter of the disk.
`disk_full_checkpoint`: "pages take 37 and the log 48 of 128 MiB, and it has not served for 30 s". `raft_checkpoint_room`: "42400 of 240000 events were
applied; then 2 of 2 shards serve nothing; a restart of all does not help".

## Cause

The period between checkpoints was bounded in bytes that are *logged*. But a write of 40 bytes makes the engine keep a page of up to 4 KiB, which the
checkpoint then writes whole: to the log, to a segment, and once more in the account of what the log may have to copy. Credit ended before the manifest,
and only a manifest frees anything. Each leader whose disk filled then handed over, and the next began the same checkpoint again beside the images of the last.

## Fix

One design also serves [raft-9](raft-9-every-checkpoint-closes-its-shard.md) and [cluster-6](cluster-6-small-writes-pin-pages.md).
[`budgets.md`](../../docs/internals/storage.md#what-a-checkpoint-owes) has its figures.

1. **The engine counts the pages that it keeps, and has a bound for them.** Beyond it the store keeps the writes, as it always did for large pages.
   Counting alone would not do, since a single event can change every page.
2. **What a checkpoint must write is then known:** those pages, and at most as much again as was logged. That is what it *owes*. Checkpoints begin,
   and events wait, by that sum against the *room* of the leader's disk and of a quorum's, which followers tell in each `ack`.
3. **All else is optional, and gets only spare room:** cleaning, and whole images of pages that the store keeps. A delta is always right. This also
   covers a tail that a new leader inherits, all of whose pages the store keeps, and large pages whose deltas fall due together.
4. The segments of a checkpoint whose term has ended are removed at the next term's first entry. A leader does not hand over during a checkpoint to
   disks that are about as full. A segment takes at most a 128th of the budget, so that a full disk can still clean one.
5. The chunks of a move wait for room like events. The test found this: a subtree that folded back was logged all at once, with the same end.

Two proposals were not taken. To stop counting the log's copy against credit, and to let a manifest pass without credit, would spend room that the
budget does not have. They are not needed once the checkpoint fits.

## Test

`full_disks::small_writes_to_pages_that_take_a_third_of_the_disk_go_on_through_failovers` in the simulator's scripts, with many small events and with one
that changes every page; and `full_disks::the_segments_of_a_checkpoint_go_when_its_term_ends_without_a_manifest` in the replica's group tests.

Afterwards `disk_full_checkpoint` gives "after 30 rounds, pages take 53 and the log 27 of 128 MiB, and it serves", and `raft_checkpoint_room` gives
"240000 of 240000 events were applied".

## Cost

`ack` has three more numbers. Nothing that is stored has changed. On a small or nearly full disk, checkpoints come more often, events wait for some of
them, and a page may have more deltas to read. With a large disk, none of the bounds on disk is reached.

## A second opinion

A split of retry records, a large entry and a large chunk could each still overrun a small disk: see [lineage-1](lineage-1-one-entry-overruns-a-small-disk.md). By reading, the removal of abandoned segments is safe
across restarts, snapshots and salvages: it takes only those of earlier terms that the latest manifest does not list, and an older manifest's are not among them. The replica's random tests, which have all three, pass, and the planted bugs are still caught.

`disk_full_checkpoint`, `disk_full_of_pages` and `raft_checkpoint_room` pass. `a_full_disk_refuses_writes_and_loses_nothing` fitted 268 to 274 vaults in six runs on a busy machine, where it demands 129. It takes any
refusal of three seconds for a full disk, and no call among the first 150 was refused for over 0.6 s. So a failure at 121 points to a starved machine. It was not run on a quiet one.
