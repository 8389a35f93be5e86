# K45: a restore or a rescue let banned players in

2027-01-09 · security · current

**Who found it.** A model that read the documents of 6e0c0c2c, where it was a known limit.

**How it showed.** `restore_known_ban_is_not_backed_up` and `restore_known_ban_is_not_rescued`: the banned player's call was applied in the new cluster.

**Cause.** Bans are records of the gossiped directory, and a backup had only the shards' pages.

**Fix.** A backup has records of 1,024 bans each, since all of them would not fit its header. A rescue merges the directories that the nodes have saved. A restore posts the bans before it loads anything, and waits until every node that is up has saved them: word that the world is open travels ahead of gossip.

A restored ban has the lowest version, so whatever this cluster decides about its subject outranks it, in any order. A subtree brings the bans too, since a world can be restored region by region. A cluster's own backup brings none.

If the backup bans the restoring operator, the restore is refused before a cluster is founded. To apply that ban last would let a banned subject restore, and an interrupted restore would lose it.

**Tests.** `bans::they_are_in_force_before_a_restored_world_opens` and `bans::a_subtree_brings_them_along_but_none_that_was_lifted_here` failed before. Two more there cover 32,768 bans of 160 bytes, and the banned operator.

**Cost.** Up to 6 MB in each backup, also in one that holds only changes.
