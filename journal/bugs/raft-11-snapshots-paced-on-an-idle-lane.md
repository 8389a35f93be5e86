# raft-11: snapshots are paced on an idle lane, and start over

2027-01-02 · replication · current

## How it showed

`loom-sim 7083518913` and `loom-sim 7000051832` failed `leftovers`: a replica was not repaired within 30 s of the last fault.

## Cause

The pace of catching up is there to spare events. Old entries were already sent at full speed while the lane had none, but chunks of snapshots were not.
Two followers needed 2.3 MB each at a shared 50 KiB/s.

## Fix

`Replica::pace` charges nothing on an idle lane, for chunks as for entries. Both seeds pass.

Seed 7000051680 then failed in the same way. Its lane never counted as idle, because each renewal of a subscription and each checkpoint proposes a batch.
Now only a batch with writes counts, and that seed passes.

## Test

`full_disks::a_snapshot_is_not_paced_while_no_event_runs` in the replica's group tests.

## Cost

None.

## An interrupted snapshot

A snapshot that started over, because its leader changed or its log had been trimmed, began from nothing. The follower now keeps the segments that have come whole and that the new
manifest lists too, and names them in its answer to the first chunk. It installs a snapshot only if it has every segment at its full length, so a late or repeated message can't leave a gap.
It keeps nothing across a salvage. Nor does it across a restart of its own, since what it had written need not have been flushed.

`snapshots::a_snapshot_that_is_interrupted_keeps_the_segments_that_have_arrived`, in the simulator's scripts, failed without this. `want-chunk` has one more field, within version 7 of the peer
protocol, which has not been released.

With that alone, the script `full_disks_refuse_events_lose_nothing_and_recover_by_themselves` failed: two followers had under half of their pages. On full disks a leader keeps no log
for a follower that lags, so followers there get several snapshots a second, and each began by erasing all that they had. A follower now also keeps the segments of its own saved manifest
that the snapshot lists. It does not if it is damaged, suspects a bad sector, or has them from before a salvage. The others are removed only once its state on the disk says `Partial`.
So a snapshot no longer heals rot that has not been noticed, which is left to the scrub.

## A second opinion on kept segments
Nothing broke. A segment's id has the term of the one leader that made it, and only committed ones are stored, so within an era no two differ. The record that ends a snapshot flushes all that was written
before it, and any crash until then leaves `Partial`, which clears all.

The random group tests passed on seeds 910000 to 910249. They passed on 920000 to 920399 too, with small messages, a slow pace and no retained log, so that segments were kept some 7,000 times.
Four tests in the group's `repair` now cover a follower's own segments: that they are kept (which fails without the change), a loss of power at either end, a lost first chunk or first answer, and rot in a kept
segment, which is found later and mended. The test of an interrupted snapshot was moved unchanged.

## Why followers on full disks get one snapshot after another
The simulator sets `retained_log_bytes` to 2 KB, to provoke snapshots. A full disk makes several checkpoints a second, each of which logs more than that. So the leader trims at once, while
a follower that thrifty replication feeds late is still three to five entries behind. `full_disks::an_event_that_would_grow_another_full_shard_waits_and_holds_up_no_read_or_deletion` has 8 snapshots, and none with the default of 1 GiB.

Waiting for a follower that keeps up, whatever that retains, also left none. It was not kept: it only overrides that setting, and with the changed timing both scripts of promises-6 in `open_bugs` failed. The control
`slow_disks_pause_no_room_for_300_ms` saw 340 ms, and the move of the other did not succeed in time. They pass by the draw, since a simulated flush "of 80 ms" takes 40 to 320 ms.
