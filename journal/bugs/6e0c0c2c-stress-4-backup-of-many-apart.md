# stress-4: a world with many `Apart` contexts could not be backed up

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** With 40,000 of them the cut had not been made after a minute.

**Cause.** For each subtree, the cut's coordinator searched a list of all subtrees and a list of all routes. That took longer than a barrier lasts, so it began again for ever.

**Fix.** The first is a set now, and the second is searched by halves.

**Tests.** `the_owner_of_a_subtree_is_found_without_a_look_at_all_routes`, and the check `stress_backup_of_many_apart`, which failed before.

**Cost.** None.
