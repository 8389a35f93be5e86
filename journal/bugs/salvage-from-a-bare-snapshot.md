# A salvage could go on from a replica that had some events in part

2027-01-02 · salvage and lost nodes · replaced by [A rescue in place of a salvage](../decisions/rescue.md)

## How it showed
By reading, and then in a test. A replica has installed a snapshot, but not yet the log that follows it, when the other disks are lost.

## Cause
A checkpoint's images may reflect writes up to its manifest, which is later than the entry that it covers. Only the log up to the manifest makes them whole. An ordinary
or a recovery election always finds a longer log, but a salvage took the best that was left. A page store that is newer than its log is in the same state.

## Fix
A replica whose log does not hold its own manifest takes no part in a salvage. If another voter has a log, it keeps a copy of its contents in `given-up` and
goes on as an empty one, so that the next best wins. Otherwise it at first logged why and changed nothing, but see the second opinion.

## Test
`a_salvage_does_not_go_on_from_a_snapshot_that_is_ahead_of_its_log` and `a_snapshot_that_is_ahead_of_its_log_is_not_served_even_if_nothing_else_is_left`, in
`crates/replica/tests/group/lineages.rs`. Both fail with the rule taken out.

## Cost
Such a salvage gives up more writes, or can't be done at all, where it used to serve a state that no order of events gives.

## A second opinion
A shard that had only such a snapshot waited for good, and with it every other salvaged shard, since those need its map. Now that replica always keeps a copy and gives way, and the shard
[goes on empty](salvage-of-a-shard-with-nothing-left.md). The second test was changed to match: the copy must be the snapshot, and the shard must hold none of its writes.

## A second reader
The changed test is as strict, by reading. It demanded that the shard stay stuck and that the snapshot be untouched. It now demands that the copy equal the snapshot, that
the shard hold none of its writes, and that the group heal. The promise, that no part of the snapshot is served and none of it is destroyed, is checked in both.
