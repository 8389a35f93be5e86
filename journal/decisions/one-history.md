# One history through changes of members

2027-01-09 · replication · current

## The problem

Six bugs lay where changes of members meet old disks. The rules for old disks had been argued for a fixed group. A change of members then erased a disk, forgot a lineage, and passed through six voters, and no rule counted those.
[The manual](../../docs/internals/replication.md#why-a-shard-has-one-history) has the new argument.

## Options

| for | option | verdict |
| --- | --- | --- |
| a former group | Erase left-over replicas when gossip says so | It is a race, and a partition wins it. |
| | An empty node never answers a recovery election | A blackout with one wiped disk would need an operator. |
| | Each recovery election asks the whole cluster | A shard would wait for machines that it has never used. Only `loom lost` does this. |
| | **Tombstones** | Chosen. A snapshot already had a replica vote as if it held what it gave up, and erasure now uses the same field. |
| a lost tombstone | Compare the directory's term | A first guess, and wrong: one leader can replace all its fellows in one term. |
| | **Publish the committed position after each change** | Chosen. It is a true fact however late it comes. |
| six voters | Remove first, then add | Four voters tolerate one loss. |
| | Never move within a zone | With three zones there may be nowhere else. |
| | **A joint membership** | Chosen. `raft` has it, and it fits the stored form: the newcomer is also among the voters. |

## What no rule can do

Take an old group that is cut off from all later members, and in which every node that knew of the change has lost its disk and heard nothing since. It is in the same state as a group that never changed, which must go on.
So such nodes count as lost until they have the directory again. An image that includes the machine's memory restores the rollback guard too, and can't be seen through either.

### A second look at those arguments

| attack | outcome |
| --- | --- |
| A wiped voter waits for an operator after a blackout. | The operator's node knows no more than it does, so this turns one case into the other, and costs the promise that two lost disks need nobody. |
| A wiped voter waits while a seed is silent. | A destroyed seed is silent too, and old settings name old seeds. |
| `tolerates` should count a wiped former member. | The number is about the present members, and is true of them. The loss needs an old image, and every later node silent. |
| A resumed image finds out from its clock, or from its broken connections. | A paused machine sees the same, and must vote. |
| The revived group need not go on once it meets the real one. | **This fell.** Only a branch that began with a declaration was known for a revival, so a group that went on beside a wiped member served for ever. A branch now says whether any voter was stale, too. |

The rest stands, and is in [the guarantees](../../docs/guarantees.md#old-disks-that-nothing-can-expose). Its tests run the innocent world beside the other, and show that one later node is enough to stop the old group.

## The exhaustive check

`crates/replica/tests/members_model` is a model for `stateright`, with three voters among five nodes. It uses the real `Members` for quorums, and is otherwise written by hand: `Replica` can't be cloned, and its timers would swamp a search.
It has no terms, no uncommitted entries, and no step that completes a recovery election. Five searches cover 15.7 million states in under a minute. Two replacements with any two faults did not end in that time, so only two chosen pairs of faults are searched there.

With one rule left out at a time, it finds member-1, quorum-1, member-2 and quorum-2, and shows that tombstones without hearsay are not enough. quorum-3 and quorum-5 are outside it.

Its first run corrected the argument. A lost replica that has been replaced counts as lost until the voters have flushed that its removal is committed, which is about a heartbeat and a flush after `tolerates` has risen.

### Declarations, and five voters

A former member can now be destroyed and declared lost. The model finds a revival without the declaration's roll call, and finds [group-1](../bugs/6e0c0c2c-group-1-lost-revives-a-group.md) without sightings. With both, it finds only the case that no rule can tell.
Its sightings are kinder than the real ones: every node of a quorum sees the others at once.

Five voters are searched through one replacement with any fault, and through any two faults without one. Terms are still left out. Until a laggard wins there is one log, and a term could only refuse more votes.
