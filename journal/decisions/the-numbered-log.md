# The numbered log, and retry records that cost one small write

2027-01-01 · events · current

## The problem
A trade logged 435 bytes, of which 117 were the keys of its pages and 129 its retry record. Every replica hashed each key again to
file the write. The record cost 1.8 µs, and 2.9 when its client had several calls open: the second open call *spilled* into a cell of
its own, and each later call scanned for spilled cells to remove. So a backlog made the lane slower, which kept the backlog.

Checkpoints were about to move into the log ([page images](../../docs/internals/storage.md)), so the format had to say who can produce a page's image.

## What was chosen
**Pages are numbered, and nothing else is.** A page gets a number when it is first written in a *numbering*, and a run of writes starts with four
bytes. The number is kept in the resident page, so the writer needs no table. A page may be defined twice, which is what lets tables, arrivals
and evicted pages do without one too. A checkpoint covers whole numberings.

**A definition names a keeper.** The engine keeps a small page, so the leader's page store ignores its runs and a checkpoint takes it whole. The store
keeps the runs of a large page until a quarter of its size has been written, and a checkpoint then takes only those. This is the rule of
ski rental: it is never more than a few times worse than the better choice, and needs no history.

**The log still knows only cells.** The prototype had typed operations for fields, rings, outputs and records, and would have needed more for
intents, decisions, moves, timers, follow-ups and forgetting. All of those are cells already, with proofs and tests. So one operation was added.

**A join adds to a series.** A client's open records at one home are one cell: a floor, and numbered items. A call logs only its own record and
its `ack`. Joins are idempotent and commute, so they may be replayed over any later image, like a put. A head holds 4 KB, and only a client that
does not acknowledge spills beyond it.

## What lost
| option | why not |
| --- | --- |
| A hash table of records for each shard, as in the prototype | It must hold all records in memory, or be paged. A server may have 8 GiB of them, and a third of clients may never acknowledge. Paging, moving, backing up, charging and forgetting would all have been built a second time. |
| A page for each home and client | Numbers for clients come free, but each costs a page's header and a key in every segment, and each new pair a look into the store. |
| Writing the whole head at each call | Its bytes grow with the calls that are open, which is the fault that was to go. |
| A ring of keys that are overwritten | Sixteen results for each client would stay until they expire. |
| Numbers for fields, clients and shapes | Not built yet. The prototype gained 15% of the compressed bytes and 0.3 µs from shapes, and a value must then be expanded wherever it leaves its shard. |

None of these was built, so the reasons are arguments and not measurements.

## Numbers
`cargo bench -p emberfall-game --bench events`: a trade logs 298 bytes before compression, where it logged 435.

## What was guessed wrong
Encoding the record into a `SmallVec` a byte at a time made one function of 4,348 instructions. Numbers now carry their length in their first byte,
and are written as one word.
