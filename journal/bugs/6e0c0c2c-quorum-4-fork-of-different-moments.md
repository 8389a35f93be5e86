# quorum-4: a fork of snapshots from different moments called itself whole

2027-01-09 · identity · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** `quorum_fork_loses_a_context`: a bank moved after the snapshots of its new nodes, and before those of its old ones. No shard of the fork owned it, its calls got no outcome, and `status` had no advice.

**Cause.** Each shard of a fork goes on from its own latest copy, and nothing compared the shards. The same tears an event across shards, or loses or doubles a follow-up, and those leave no trace in any map.

**Fix.** Each message between shards names its sender's last commit, as an index and a timeline. The receiver logs the latest of each sender with its next writes (`state/reliances.rs`). A set of shards is of one moment if each still has what the others have logged of it.
A fork begins a new timeline in every shard, and the cells are kept by timeline, so the evidence is never overwritten. Leaders compare it with the gossiped histories, and `status` gives `torn_shards` and advice. A rescue makes the same comparison, and is then not whole.

| option | why not |
| --- | --- |
| Compare the shards' maps | It finds lost and doubled subtrees, and no torn event. |
| Give the subtree back to the shard that it left | That shard may have erased any part of it. |
| `fork` checks all directories together | It runs on each machine alone, and sees one. |
| A torn fork serves nobody | Snapshots of a busy cluster are nearly always torn, and are still of use for tests. [That now takes a flag](6e0c0c2c-fork-8-a-torn-fork-served-players.md). |

The test found a sibling. If a shard had begun a term between two snapshots, the later one's saved gossip outranked the fork's own, and the fork never became ready. A fork now forgets its original's histories and terms.

What the snapshots lack is not brought back. Data of earlier formats has no such cells, so its forks are not checked.

**Tests.** `forks::one_of_snapshots_from_different_moments_says_so_and_so_does_their_rescue`, with a move each way and a deletion across shards.

**Cost.** 2 to 10 bytes in each message between shards. A batch with writes has one more cell, of about 20 bytes, for each shard that has told of a new commit since the last. Events within one shard pay nothing.
