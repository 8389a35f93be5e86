# A rescue in place of a salvage

2027-01-08 · Recovery · current

## The problem
A salvage let a shard that had lost too many disks go on in place, from its best log. The cluster then had a second history, and terms, maps, lists of children, names and
subscribers each had to notice that while it ran. Four faults stayed open: old disks that served, children that their owners had forgotten, subscribers that skipped outputs, and calls that went
round in a circle. A salvage also said nothing. With three of five disks wiped under load, 3 of 20 left the bank's total wrong while `status` was ready and had no advice.

## Options
| | verdict |
| --- | --- |
| Keep the salvage, and print a warning | The four faults stay, since a running shard can't see all maps and lists at one instant. |
| Only backups | It gives up all events since the last backup, also on the shards that lost nothing. |
| Each machine serves its replicas on a port | It needs a service, its keys and its protocol, on machines whose nodes are stopped. Not built. |
| Each machine writes an export file | It needs one more format and one more command, and a file is hardly smaller than the directory. Not built. |
| **One command reads the directories, or copies of them** | Chosen. A copy of the directory is the export. One machine must be able to read them all. |

The result is an ordinary backup, so the new cluster has a new id and one history, and nothing in a node knows of rescues.

## Choices within it
- **The log is recovered in a copy.** Recovery truncates, renames and flushes. A read-only mode would have been a second recovery to keep right. Only the live entries of the copy are kept, in one file without a name.
- **Intact means what an election would prove:** a quorum of disks that are not known to be old, none of which is ahead. The whole log of the best one is taken, as a new leader would commit it.
- **The highest clock wins a path.** The survey compared the epochs of map entries. But an entry goes when its subtree joins its parent's, and the parent's epoch may be older than the stale claim's.
  A shard that has forgotten a move has a clock from before it, and the target's has passed the move's stamp.
- **The restore rebuilds the names.** The file leaves the directory of names out, as a backup of a subtree does. To rebuild it in the rescue would have copied the buckets' format into the engine. The cost is
  some events for each findable context in the restore.
- **Only certain duplicates are dropped.** A unique name has one holder. For other kinds, the identity has four bytes, and a million namesakes such as `bag:main` would share it by chance. So one is
  left out only if both carry the same journey. Otherwise both stay, and the report names them.
- **A checkpoint without its log is used.** The salvage refused it, since it may hold events in part. The rescue takes it if it is the latest, and says so. For a lone node with a damaged log it is all that is left.
- **The exit code is 4** unless the world is proven whole, so that no script takes a doubtful file for a good one.

## Numbers
The simulator ran payments, changes of owner, names and moves on five to nine nodes, stopped two nodes, and later wiped others (`SEEDS=12..252`, `rescues::a_rescue_amid_work`).

| disks wiped | seeds | confirmed marks that had to be there, and were | wrong totals | of those, called whole |
| --- | --- | --- | --- | --- |
| 2 | 240 | 55,499 | 0 | 0 |
| 3 | 240 | 21,771 | 41 | 0 |

So a rescue does not make wrong totals rarer. The half of an event that was only on lost disks is gone, and the other shard has forgotten the decision. It makes them known.

## What failed, and wrong guesses
- At first a replica that was taking a snapshot vouched for nothing, since it has no pages. `a_rescue_amid_work_loses_nothing_if_two_disks_are_lost` then failed in seed 6: a shard with two wiped disks and
  one such follower was called unproven. That replica still votes, for any log that reaches its snapshot, and now it vouches likewise.
- The first real rescues lost the names of contexts that are findable but not unique, since a restore listed only unique ones. `a_bank_that_crashed_under_load_is_whole_or_is_said_not_to_be` failed on `find`.
- Once a restore kept all other callers out, that of a rescued world hung: the gate also refused the event that takes names. The tests on real nodes showed it.
- Eras were to go altogether. But a disk from before an old salvage may still turn up, and may already have heard of the later term. So the replica keeps its distrust of an earlier era's log.
  The group tests forge such a world: they give every voter the best log, in a term of the next era.

## What it can't do
It can't tell an old copy of a disk from a follower that was behind, unless a node has been started with it, or the rollback guard is at hand. One such copy can complete a majority that passes for intact.

## An attempt to break it
A model that wrote none of the code reviewed it, and ran it on real nodes and in the simulator.

In these cases the disks showed that something was amiss, and the rescue still ended with 0. Each has a test that failed first.

| given | now |
| --- | --- |
| A lone node's damaged directory, and an earlier copy of it | A disk does not vouch if damage hides how far another disk of its node had come. |
| Three old copies, and a disk with damaged pages whose log goes further | No shard is intact while a disk knows of later commits. |
| An old copy that still owns a subtree which has moved | The finding `old_copy`. Before, the later claim won in silence, and the bank's total was off by 7. |
| Three disks of a copy that had run for long, and two of the original | Only the logs' tails were compared. Now their branches are too, as between running replicas. |
| One directory twice, and one of another cluster | It counted twice in the choice of the cluster. It is skipped. |

It takes only one old copy, beside two survivors, to complete a majority. No log shows that. To refuse every witness that is behind would leave most rescues after a crash unproven, so the report
names those on which a proof rests (`assumed_latest`), and the promise has its condition.

On secure nodes the runbook's last step was refused, since the nodes still had the old cluster's id. It now has a step for that.

These held: three cores a node, values of 900 kB, a counter beyond 64 bits, an old and a new disk of one node in either order, a follow-up sent by name, and the findings `twins`, `from_copy` and
`half_restored`, which had no tests. The refusal of an unfinished salvage has a test now too. The rescue's doubt about such a shard has none.
