# place-3: a restore into a fork paid the outside again

2027-01-09 · backups · current

**Who found it.** A model, by reading the code of restores.

**How it showed.** A timer of the original's backup paid a second time in the fork.

**Cause.** A restore knew its own cluster by the id, and a fork has another.

**Fix.** A fork keeps its original's shards, whose ids are random. So a backup names its root shard, and an older one is known by the shard in its stamp. Noting the original's id at the fork was rejected, since existing forks have no such note.

**Tests.** `repeats::a_fork_has_seen_what_its_original_did`, which failed before.

**Cost.** One field in a backup's header and in `status`.
