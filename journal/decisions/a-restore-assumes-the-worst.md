# A restore assumes the worst

2027-01-10 · backups · current

## The problem
Seven known issues had one cause: where a file or a note said nothing, the restore took the best case. Each was shown on 7a0581c4 by a test that is now in `unknowns.rs` of the command's tests or `undone_time.rs` of the API's.

| the silence | the guess | what the test saw |
| --- | --- | --- |
| how long the old cluster went on | an hour at most | Of 24 hourly tasks that a day-old backup may have run, 2 were parked. |
| where a subtree had been | only where its header's sources said | After a rescue and a backup elsewhere, it came home without a question. |
| an old note's premises | not in place | An inn that had been paid 1 coin got 2. |
| shared tables | none | No question was asked. |
| the nodes' addresses | no node runs | A world was restored beside its running cluster. |
| the history of expired records | this one | A consumer that had missed 5 was told 0. |
| bans, without the root shard | none is newer | The backup succeeded, with a warning. |

## The design
The worst case is the default, and the operator can give the missing fact: `--stopped-at`, `--never-here` and `--without-latest-bans`. The first two are refused where a file or a cluster contradicts them.

### Has the subtree been here?
| option | verdict |
| --- | --- |
| Follow `sources` for more steps | A context can change owner between steps, so sources by subtree prove nothing. A rescue has none. |
| Take every subtree's restore as in place | No state is needed. But each move of a region to a new cluster would hold its facts, and need `--even-if-applied` for its mail. |
| Ask the target whether it has ever had the subtree | A subtree can leave by a rescue of copied disks, which leaves no trace. |
| A list of clusters that counts as complete while no source is noted | The first releases noted no source. That is a guess again. |
| **A list that is written at the founding, and removed once it can't be complete** | Chosen. A missing cell means "unknown", so no code knows of old releases. |

The list has root shards and not cluster ids, since a fork has its original's past. It is for the whole cluster, so it can name a cluster that this subtree has never seen. The price is that a cluster which was founded earlier, or was rescued, never has a list.

That list first told only whether contexts had gone from here to there. A second reading found that both clusters may have got them from a third: a sheep came here under one farm, changed owner at home, and came again under another. Its timer paid 2 coins for 1.
So the two lists are now compared, and a cluster in common means "unknown". That alone would ask at the second subtree of one backup. The notes of sources can't excuse it, since a later restore at the same root replaces one. So a cluster's own list also names each backup that it has restored.

The first plan was to mark such a subtree's work and ask nothing. But clients' payments across the border would then be doubled in silence, so it asks.
A restore in place leaves out the file's spools of facts, since the cluster has delivered those. Where it is only *possibly* in place, that would lose facts, so they are loaded and become dead letters.

### The cursor
To believe no cursor into expired records without a reign looked like one line. But the feed itself gives such a cursor, so a consumer would be told of the same missed records at every read, and could acknowledge nothing.
That cursor now names the present reign. It is good until the next leader, and in no other history.

## What stands
Three arguments of impossibility were attacked. [The guarantees](../../docs/guarantees.md#backups-and-restores) have what is left, and each has a passing test.

- **An old copy in a rescue** stands whole. The copy's bytes are those of a node that stopped then.
- **Old nodes that go on** fell in part. The command can't tell a silent address from a dead node, but it does know when it has had no address to ask. It now asks the operator then.
  To ask at every restore was weighed. It adds no fact where all addresses were tried, and a question that always comes is answered by `--yes`.
- **Stamps after a second restore** stands. To raise the clock to the backup's date, or to the command's own time, helps against a slow clock but lets one fast clock spoil every later restore.
  A backup that is dated after the new cluster's time shows that some clock is wrong, but not which, and such a backup must be restorable (`features_restore_expires_itself`). `--stopped-at` does get a slow clock refused.
