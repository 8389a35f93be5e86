# raft-11: snapshots are paced on an idle lane, and start over

## How it showed

`loom-sim 7083518913` and `loom-sim 7000051832` failed `leftovers`: a replica was not repaired within 30 s of the last fault.

## Cause

The pace of catching up is there to spare events. Old entries were already sent at full speed while the lane had none, but chunks of snapshots were not.
Two followers needed 2.3 MB each at a shared 50 KiB/s.

## Fix

`Replica::pace` charges nothing on an idle lane, for chunks as for entries. Both seeds pass.

Seed 7000051680 then failed in the same way. Its lane never counted as idle, because each renewal of a subscription and each checkpoint proposes a batch.
Now only a batch with writes counts, and that seed passes.

A snapshot that starts over, because its leader changes or its log has been trimmed, still begins from nothing. To keep the segments that are whole
was not tried.

## Test

`room::a_snapshot_is_not_paced_while_no_event_runs` in the replica's group tests.

## Cost

None.

## A second opinion

That a snapshot starts from nothing after its leader restarts is now shown by `a_snapshot_that_is_interrupted_keeps_the_segments_that_have_arrived`, which is expected to fail.
