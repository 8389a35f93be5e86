# `salvage` did nothing to a shard with no replica left, and that shard held up all others

2027-01-02 · salvage and lost nodes · replaced by [A rescue in place of a salvage](../decisions/rescue.md)

## How it showed
All five disks of a shard are wiped. `status` advises `salvage`, which answered 200 and did nothing. Since [cluster-4](cluster-4-salvage-across-a-move.md) a salvaged
shard waits for every other shard's map, so the neighbours that had lost three or four of those disks never served again either.

## Cause
The list of voters is a shard's first entry. Empty replicas don't know each other, and a node that was wiped has no replica to tell.

## Fix
The lane tells each replica the directory's voters, if its directory is settled and shows the shard as unavailable. The first of them, if it is empty, asks the others what they hold.
If all answer that they hold nothing, it writes the first entry again and holds the salvage's election, which needs every vote as before. The survey then
gives the shard whatever no other owns, empty.

The entry has the founding's term, and not one of the new era. So if the salvage stops before its election and the right disks are put back, theirs are the better logs.

## Test
In the simulator, `salvaged_moves::a_shard_that_has_lost_every_disk_goes_on_empty_and_holds_up_no_other` and `a_root_shard_that_goes_on_empty_takes_nothing_from_the_others`. Both failed before.
In `crates/replica/tests/group/lineages.rs`: every disk lost and one put back later, every replica damaged, and a voter that is away.

On eight real nodes, five were wiped and the advice of `status` was followed. After ten salvages, two of them of empty shards, `tolerates` was 2 again, and five of six regions were found. The sixth had been on the wiped shard.

## Cost
None in speed or format. A salvage now gives up a shard whose replicas are all damaged, where it did nothing. Their files are then removed like any that are set aside.
