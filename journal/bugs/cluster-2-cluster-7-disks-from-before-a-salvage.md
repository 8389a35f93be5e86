# cluster-2, cluster-7: a disk from before a salvage undid later events, or the shard stayed unreachable

2027-01-02 · salvage and lost nodes · replaced by [A rescue in place of a salvage](../decisions/rescue.md)

## How it showed
| reproduction | before | after |
| --- | --- | --- |
| `cluster_salvage_then_old_disk_leads` | "after the salvage the banks had [0, 100]; with the old disk back [20, 0]" | "with the old disk back [0, 100], and `tolerates` is 2" |
| `cluster_salvage_then_old_disk_is_stuck` | `tolerates` stayed 1, and nothing was logged | "the banks have [0, 100], and `tolerates` is 2" |
| `cluster_salvage_after_elections` | "after salvage reads got ['no outcome', 7, 'no outcome'], and the shard is unavailable" | "after salvage reads got [7, 7, 7], and the shard is serving" |

## Cause
A salvage gives up committed entries, and nothing recorded that. The shard used the lost disks' terms again, and a follower assumed that its
committed entries agree with every leader's. So the new log was spliced onto the abandoned one, or the follower was ignored for
ever. Directories and routers, which had heard the lost disks' later terms, rejected the salvaged shard's leader.

## Fix
A salvage begins a new *era*: the bits of a term above the lowest 28. It is beyond the replicas' and the directory's, and at least the Unix time in
seconds, which covers an earlier salvage that only the lost disks remember. The term is the record, so it is in every entry, manifest and
message without any new field. Then:

- A follower acknowledges only what it has compared with the leader's log, unless it holds an entry of the leader's era. That goes for chunks too.
- If a committed entry differs, in any era, or the leader has trimmed those to compare with, the replica goes stale. Once a leader lets it rejoin, it has its disk
  keep a copy in `given-up`, and is rebuilt. The copy has the log's entries too, since the writes that were given up are mostly there. Loom never removes it.
- A trusted replica that hears of a later era becomes unverified, and one that hears of a commit there becomes stale. Otherwise three old disks
  could take up the new term from a refused pre-vote, and elect one of their own above it.
- A change of members may have been given up too. So a replica of an earlier era tells nobody that they were removed, and is not believed.

The lineages of [raft-1](raft-1-cluster-3-an-earlier-machine.md) came first. Without them, the replicas that hold confirmed events could be the ones to give way.

## Test
In `crates/replica/tests/group/lineages.rs`: `a_salvaged_shard_uses_no_term_of_its_lost_disks_again` fails without the era.
`a_disk_from_before_a_salvage_is_rebuilt_and_undoes_nothing`, `all_the_disks_from_before_a_salvage_together_undo_nothing` and, in `random.rs`,
`no_confirmed_write_is_lost_when_disks_from_before_a_salvage_return` failed with the era alone. In `loom-storage`:
`a_preserved_replica_outlasts_its_rebuilding`.
That random test passed all but one of 11,300 further seeds. In seed 14566 the only survivor of three had rot, so no disk was left; the test
now salvages only from sound survivors.

The group tests' audit of checkpoints knows one history, so it is off after a salvage. Their check of each replica's pages is not.

## Cost
- A salvaged shard's terms are about 2^59, which takes 9 bytes wherever one is sent or stored, and is more than JavaScript's numbers hold exactly.
- The copy takes disk until an operator removes it. It is also made of a replica that had nothing more than the survivors, if the leader can no longer tell.
- An old disk's last entries, which it did not know to be committed, are replaced without a copy if all before them agree.

## What can't be mended
A majority of old disks, on machines that have not rebooted, that reach each other and no later replica, are a whole group by all
that they can see. They serve their old state until they hear of the later era, and what they confirm meanwhile ends in `given-up`. That is
more old disks at once than a shard tolerates.

## A second opinion
The three reproductions passed again. Two salvages in a row held, with a disk from before each put back, and so did a full disk and restarts during the copy. Both are tests now.
So is the rule in `review_status`, whose removal no test had noticed. The dashboard and the TypeScript client read no term, and no arithmetic on terms was found that 2^59 upsets.

What broke, and was mended:
- [A change of members that a salvage gives up](salvage-across-a-change-of-members.md), in two ways, and [a shard with nothing left](salvage-of-a-shard-with-nothing-left.md).
- A copy that ran out of room stayed on the disk, which it had just filled. It is now removed between tries (`a_full_disk_only_delays_writes`).
- Copies did not count against `--disk-mib` (`a_copy_of_what_a_salvage_gave_up_is_taken_from_the_budget`). Both tests fail without their fix.
- The group tests forgave the loss of any write once the era rose, also in `three_lost_disks_wait_for_an_operator`, where none may be lost. Now they forgive only after
  `World::salvage`, and only what lies beyond the best survivor's log. The random test passed 1,500 further seeds with that.

The majority of old disks is shown by `a_majority_of_disks_from_before_a_salvage_that_reach_only_each_other_serves_nothing`, which is expected to fail.

A second model found `a_full_disk_only_delays_writes` as strict as it was: the step is added after the old ones, and the checks after the restart are unchanged.
