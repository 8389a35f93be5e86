# Tables that every context can read

2027-01-08 · authoring · current

## The problem

To change a number without a deploy, a game wrote it into every room. With 60,000 rooms, 1 KB held a player for 977 ms. The mark was 5 MB with no player held for 25 ms.
The least is one copy for each shard, and a look-up in memory for each read.

## The options

| option | why not |
| --- | --- |
| Read the root under a lock | Every reader crosses shards, and none runs while the root's shard is down. |
| One transaction over all shards | It stops the world for the slowest shard. |
| A cache with a time to live | An event could see two revisions, and a context could go back after a failover. |
| Each context stores the revision that it last saw | Reading becomes writing, 60,000 times for each revision. |

**Each shard logs a copy, and a floor that only rises.** The floor goes with every call between shards and every move, as the clock does. A shard that is behind it makes its readers wait while it fetches.
A revision takes effect only once the shards have it, so that this wait is rare. They fetch it in pieces, between events.

The price is that a revision takes effect after its event and not at its stamp, and not everywhere at once. [Editions and versions](editions-of-tables.md) came later.

## Figures

They were taken [as those of presence were](presence.md#figures). Sixteen players read the table in random rooms, about 5,000 times in each run. Times are in ms.

| rooms | table | staging | until players see it | a player's longest wait |
| --- | --- | --- | --- | --- |
| 96 | unchanged | | | 12 |
| 96 | 1 KB | 4 | 210 | 11 |
| 96 | 5 MB, three runs | 310 to 490 | 1,460 to 1,590 | 20, 29 and 25 |
| 60,000 | unchanged | | | 7 |
| 60,000 | 1 KB | 5 | 210 | 9 |
| 60,000 | 5 MB, three runs | 230 to 240 | 1,090 to 1,360 | 13, 15 and 24 |

The number of rooms makes no difference. One run of the six passed 25 ms.

## Tests

The `fair` workload's handlers panic if the rows are of several editions or go back, and its model compares what the two ends of a sale saw. It catches the planted bug `MixedRevisions`.
