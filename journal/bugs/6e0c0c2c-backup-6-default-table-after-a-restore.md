# backup-6: restored contexts read the empty root's table

2027-01-09 · backup and restore · current

## How it showed
A model that tested backups found it on real nodes. After a restore a timer billed a rent of 1, which the empty root's upgrade had published, in place of 500.

## Cause
The shards kept that revision in effect. The restored one followed a second later, like any other.

## Fix
A shard that loads a part of a backup of `/` raises its floor above every revision that it knows of. Its readers then wait for the root, which answers once it is restored, and numbers its revision above all floors.
The floor goes with moves and calls already. A wait in the `loom` command was rejected, since it can't vouch for a shard that is down.

## Test
`a_restored_context_never_reads_what_the_empty_root_had_published`. The check is `backup_restore_default_prices`.

## Cost
None. A region that is restored before its root still reads the tables of the root that is there.
