# lead-5, K227: a node that was killed as it joined opened a torn fork

2027-01-10 · backups · current

**Who found it.** A model that followed up known issues of b59f42ed.

**How it showed.** A node of 7a0581c4 joined a torn fork, and was killed after it had saved the first message of gossip, with one shard of six. After the upgrade its return opened the fork to players.

**Cause.** A saved directory of the old form counted as proof if all of its shards were whole. Nothing asked whether those were all shards.

**Fix.** It must also seem complete: the node holds a replica, the root shard and every holder are there, and each node that is up has as many shards of its own as lanes. A directory that fails is no worse than one of a new fork. Any other node's proof outranks it, and otherwise the cluster opens once its shards are found whole.

To believe no old directory was weighed. Then one shard without a quorum would keep players out of every upgraded cluster. What is left is a part of a directory that looks like a whole smaller cluster, with the root shard and a replica of the newcomer's. A node that still runs 7a0581c4 also opens such a fork, which this release can't prevent.

**Tests.** `no_part_of_a_directory_is_proof_and_neither_is_a_newcomers` tries every part of a small directory. The check is `half_joined_node_opens_a_torn_fork`.

**Cost.** A cluster in which some lane had no shard is closed after its upgrade from format 9 or earlier, until all its shards have leaders.
