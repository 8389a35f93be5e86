# K63: a node was said to abort when its log rots

2027-01-09 · disks · current

**Who found it.** A model that listed the known issues.

**How it showed.** It has not shown in this storage.

**Cause.** The entry came from [a note](../decisions/never-deleting-on-a-guess.md) on the records of free space in `redb`, which Loom no longer uses. It was misread as being about the log.

**Fix.** None is needed. A rotten entry is damage to its reader, and the log goes on.

**Tests.** `a_log_that_rots_under_a_running_node_is_damage_to_its_readers_and_takes_further_writes`, which needed no change to pass.

**Cost.** None.
