# backup-4: a subtree's restore was refused while a neighbour recorded facts

2027-01-09 · backup and restore · current

## How it showed

A model that tested 6e0c0c2c on real nodes found it. The restore stayed `unsettled` for as long as another region on its shard went on selling (`backup_restore_beside_a_feed`).

## Cause

A shard sends all its facts from one address, which may lie within any of its subtrees. The restore waited for that address to have no follow-ups.

## Fix

A restore in place leaves such addresses out. A deletion does not touch them, so what the backup has there has been delivered, or is still on its way.

## Test

`a_restore_in_place_leaves_a_spool_of_facts_alone` in `crates/cli/src/backup/selection.rs` tests which parts are sent. The refusal itself showed only at times, and only in the reproduction.

## Cost

None.
