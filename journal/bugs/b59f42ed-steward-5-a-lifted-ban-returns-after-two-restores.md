# A lifted ban returns after two restores

2027-01-10 · backups · open

Found by a model that wrote none of the code, on real nodes, with no fault.

**How it shows.** Ada is banned during one backup, and the ban is lifted. The world is restored into new nodes, and later once more. A region is then restored from that first backup, and Ada is banned again.
The command asks about the stamps, and not about bans. After one restore of the world, she stays free.

**Promise.** P147, and `docs/recovery.md`: "A subtree brings none if it has been here as of the same or a later moment."

**Cause.** A backup leaves lifted bans out. `has_had_bans` makes up for that by the cluster's sources, which no backup has, so it reaches back only one restore.

**A fix for its kind.** Put lifted bans into backups, with their versions.

**Check.** `lifted_ban_stays_lifted_through_two_restores`. The bug is open.
