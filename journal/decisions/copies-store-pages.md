# Copies store pages, and know nothing else

2027-01-01 · replication and disks · replaced in part by [Page images in the log](page-images.md)

## The problem
Four of five copies exist only to store, so their cost is paid four times for each event. And a checkpoint must cover
fields, deletions, intents, decisions, retry records, outputs, timers, the map and the clock. Each of those as its own
kind of log record would be one more thing for checkpoints, snapshots, trimming and moves to get wrong.

## Options
1. Typed records, applied by every copy; each context's checkpoint tagged with its log index, so that replay can skip.
2. Copies only write the log, and a new leader indexes the tail. Cheapest for followers, but the work is only put off
   until a checkpoint, and a handover of leadership would have to read up to 64 MB within its 300 ms.
3. The leader ships checkpoints through the log. Idle contexts would be rewritten at every turn of the log.
4. **The log holds only blind writes to cells of pages.** Everything is a cell.

Only the fourth was built; the others were rejected on paper.

## Why
A blind write gives the same result however often it is replayed, so checkpoints need no tags and may be taken in many
transactions. A follower's work for an event is one hash lookup and one copy for each page touched. Snapshots, moves
and backups all copy pages, without knowing what is in them. A move needs no dirty set: it copies each page once and
forwards every write. The replication layer could be written and tested on its own.

## What it costs
- An intent's effects are logged twice, in the intent and at its resolution, since a follower can't apply an intent.
- A counter's addition is logged as the new sum.
- A page is read from the store on the lane's own thread. A miss that goes to the disk stalls the lane for that long.
  Loading in the background would need every run to be able to wait for a page, which running again makes possible,
  but it has not been built.
