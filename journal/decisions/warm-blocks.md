# Warm blocks, and where a node's memory goes

2027-01-08 · performance · current

## The problem

The allocator took 2.1 µs of an event's 33, on five lanes of 83,000 players. Most of that was one load in mimalloc, of the link in the block that it hands out.
mimalloc uses a freed block again only after all other free blocks of its page, so even a buffer that lives for a microsecond comes from cold memory.

## The choice

`loom::Allocator` keeps, for each thread and each size up to 4 KiB, a stack of the blocks that were freed last, and prefetches the next. It holds at most 48 KiB of a size.
By itself it takes the engine's benchmark of the mix from 4.33 to 4.13 µs ([how that was measured](few-lines-for-an-event.md)), and one room from 3.57 to 3.58.
A test takes random steps with blocks and with plain vectors, across threads that end.

Pools for results and requests were not built. They could not reach a handler's own `BTreeMap`.

## Memory

The game with 300,000 players had gone from 7.8 KB a player to 10.3. An allocator that sampled its callers gave this for five nodes, before warm heirs:

| | MB |
| --- | --- |
| resident | 3,000 |
| leaves of pages | 590 |
| tables of pages, in part never touched | 180 |
| tails of the log at the leaders, on average | 430 |
| all else that was allocated | 250 |

**The tails are most likely what grew.** With deltas the store keeps every run of nearly every page until the next checkpoint, where it used to drop those of the pages that the engine kept.
The earlier release was not sampled. Half of the resident memory was not allocated at all. 540 MB of that were there after three seconds, and the rest was not attributed.

mimalloc's options did little, in one run each of one lane with 83,000 players:

| | MB |
| --- | --- |
| before, with two allocations for a leaf | 542 |
| now | 473 |
| purging may split huge pages | 457 |
| purging after 50 ms | 458 |
| both | 470 |
| no huge pages, and purging at once | 388 |

The last was the slowest, so none was taken. Warm heirs have since added a second copy of the pages and of the tail. To get under 6 KB, both would have to shrink:
a page's keys are half of its leaves, and a tail keeps runs that later ones undo. A period of 64 MiB, held twice, is 4.5 KB a player at 30,000 players a shard.
