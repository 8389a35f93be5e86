# tables-4: a cursor into expired records of format 8 is believed

2027-01-09 · backups · current

**Who found it.** A model, while it fixed cursors.

**How it showed.** An earlier release restores a world, which records more facts, and those expire. After the upgrade, a consumer from before the restore is told of too few that it has missed.

**Cause.** Such a cursor names a chunk, and data format 8 kept nothing of a chunk that had expired.

**Fix.** Open, and no fix is possible. The feed's disk is the same whether the expired chunk at that position was the cursor's or another. Believing no such cursor would tell every consumer that is up to date at the upgrade, and has not acknowledged, of records that it has not missed. All records that this release appends have a reign, so its own restores are not affected.

**Tests.** `restore_old_cursor_is_believed`, expected to fail.

**Cost.** None.

**Since.** [A later decision](../decisions/a-restore-assumes-the-worst.md) has fixed it after all, by telling such a consumer of too many.
