# again-4: a subtree's backup needs the root shard

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** The backup failed while the root shard's only node was paused. It succeeds at 6e0c0c2c.

**Cause.** Probably the fix of ops-3, which reads the stored schemas from a majority of that shard. That fix stays, since a backup with old schemas is worse.

**Fix.** None has been tried. The bug is open.

**Tests.** `restore_backup_beside_a_paused_root`, `features_restore_replays_names`, expected to fail.

**Cost.** None yet.
