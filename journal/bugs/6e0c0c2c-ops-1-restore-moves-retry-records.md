# ops-1: a subtree's restore moved the whole cluster's retry records

2027-01-09 · backup and restore · current

## How it showed

A model that tested 6e0c0c2c on real nodes found it. A region came from a world that had once run `grant` without a `home`. A grant elsewhere, retried after the restore, was applied twice (`ops_restore_moves_retry_records`).

## Cause

The cluster remembered the file's kinds as they were. From then on the event ran at its target, and nobody looked at its home.

## Fix

Where the two clusters run an event in different places, a subtree's kinds are remembered with that method as no event. The subtree's own records may then not be found, so its calls from before the backup are expired.

## Test

`restored_builds::a_subtree_does_not_move_the_retry_records_of_the_world_around_it` of the command's tests.

## Cost

After such a restore, calls to the subtree's shards that are dated before the backup, and have no record there, are `expired`.
