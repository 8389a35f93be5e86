# admin-4: a subtree's restore brought back a lifted ban

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A cluster was restored from a backup that was taken after a ban had been lifted. A room was then restored there from an older backup, and the player was banned again.

**Cause.** Backups have no lifts, and `bans::vet` skips a file's bans only in the very cluster that wrote it.

**Fix.** A subtree brings no bans into a cluster that has had it from the same or a later backup. Putting lifts into backups was rejected, since a cluster forgets a lift after a week.

**Tests.** `bans::an_older_backup_brings_back_none_that_the_predecessor_has_lifted`, which failed before, and the check `admin_lifted_ban_returns`.

**Cost.** None.
