# again-4: a subtree's backup needs the root shard

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** The backup failed while the root shard's only node was paused. It succeeds at 6e0c0c2c.

**Cause.** Probably the fix of ops-3, which reads the stored schemas from a majority of that shard. That fix stays, since a backup with old schemas is worse.

**Fix.** If the root shard's nodes don't answer, a subtree's backup asks the leader and most nodes of each shard in its cut. A leader has learnt every kind that its shard has logged, so those schemas cover the data. Asking only the addressed node was rejected, since that may be cut off.

**Tests.** `reach::a_subtree_is_backed_up_while_the_root_is_down`, which failed before, and the checks `restore_backup_beside_a_paused_root` and `features_restore_replays_names`.

**Cost.** Such a backup first waits 4 s for each address, and may lack a ban that gossip had not brought yet. It warns of that.
