# Few lines of the cache for an event

2027-01-08 · performance · current

The aim was an event that is three times cheaper. **These changes make the engine's part 10 to 15% cheaper, and a whole event about 4%.**

## The problem

[Five trims](one-search-for-each-call.md) had gained 15%, and the guess was that the rest is waiting for memory. A profile of five real lanes, with 83,000 players and
25,000 events/s each, on a busy machine, gave 33 µs an event:

| where | µs |
| --- | --- |
| the engine, from intake to the batch | 9.3 |
| of that: retry records; prefetching; `inspect`; trades; `travel` | 1.4; 1.4; 1.3; 1.2; 1.1 |
| the log's thread | 4.0 |
| Raft, packets and compression | 3.4 |
| side jobs | 3.2 |
| across all of those and the rest: the kernel; the allocator | 8.7; 2.1 |

So **an engine that cost nothing would make an event only 1.4 times cheaper.** In one saturated room it is half of the lane.

A loop over 256 MB gave the roofline there. A miss that nothing has prefetched takes 250 ns on huge pages, and 400 on small ones. A prefetched one takes 20 to 35 ns, and each
further line of the same object under 10. The dozen objects of a trade should thus take under 0.7 µs.

## What an event touched

A walk touched the index, its page, the leaf's slots and the leaf's cells: four allocations and about 16 lines. Only its retry record needed the leaf.
`inspect` put a kilobyte into that record, so the leaf was copied to a larger buffer, and at the next call back to a smaller one.
A trade in a crowded room also went down the tree of records, where no step can be prefetched.

## The changes

Each figure is from `cargo bench -p emberfall-game --bench events` with that one change turned off, all builds at once on a quiet 32-core EPYC, with thin LTO.
They are medians of three, in µs. The builds shared the last cache, 14 of them for the new code and 6 for the old.

| change | load | without | with |
| --- | --- | --- | --- |
| One cell that is often joined to lies in the page itself. A walk touches no leaf, and a long result has an allocation of its own | mix | 4.45 | 4.13 |
| [Warm blocks](warm-blocks.md) | mix | 4.33 | 4.13 |
| Eight keys or tags are compared with SSE2 | mix | 4.26 | 4.13 |
| The same | one room | 3.51 | 3.58 |
| A hint says where a crowded address keeps a client's records | one room | 3.84 | 3.58 |
| Prefetches are issued in bursts | mix | 4.12 | 4.13 |

These were not measured apart: a leaf is one allocation, cells are copied to and from runs in pieces of a fixed size, the prefetcher learns scans and contexts that are named by path,
accounts and the tail are prefetched, and names are compared in line.

| all together | before | after |
| --- | --- | --- |
| mix | 4.59 | 4.13 |
| `walk` | 2.09 | 1.79 |
| `inspect` | 9.92 | 7.65 |
| `travel` | 19.6 | 15.6 |
| a player's image | 1.62 | 1.03 |
| one room | 3.58 | 3.58 |
| trades among 8,250 players | 3.59 | **4.05** |
| five real nodes, the mix at 300,000/s: µs an event | 22.6 | 21.6 |
| the same: KB a player, with warm heirs | 15.7 | 14.5 |
| five real nodes, one room offered too much: trades/s | 93,000 to 118,000 | 89,000 to 128,000 |
| one real lane of 83,000 players on a busy machine, without LTO, SSE2 or the tail's change: the engine | 10.1 | 8.7 |

The loss on trades is not explained. Their instructions went from 28,600 to 28,200. That world nearly fits the last cache, which the new build had to share with more others.
Four pairs of runs on a busy machine gave 3.9 to 6.6 µs before and 3.3 to 6.2 after, which settles nothing.

## Tried and dropped

| | result |
| --- | --- |
| The program's code on huge pages, remapped as it starts | One real lane took 21.9 and 23.5 µs, against 23.2 and 22.8 beside it |
| Summarizing each prefetched key once, a smaller message for each reply, and one look-up for a quiet read (the branch `engine-trims`) | A trade's instructions fell by 1% |

## The choices

- **No open heads.** A queue beside a stale cell has to be minded by every split, image, move and snapshot. The cell in the page is never stale, and only `Cells` knows of it.
  The first cell that is joined to gets the place. Another takes it over after four joins in a row, so a player's new session gets it, and a room's clients don't fight for it.
- **No generated slots.** Finding a field among eight places is now eight instructions. Slots would save those, and loading a page would need its type.
- **A hint is checked by the key, the address and the map's version.** Without the last, a page from an earlier stay of a subtree would answer.
  `a_hint_does_not_outlast_a_change_of_the_map` failed in just that way while it left the version alone.
- **Bursts stay, though they gained nothing here.** On small pages the loop above took 35 ns a miss with them, and 140 without. The benchmark has huge pages, and some hosts don't.
- **`inspect` still logs its result.** A retry must get the first answer, even from another leader with another build. A record that refers to the page's cells would have to be
  patched by every writer, a rescue included. A `#[query]` leaves no record.

## Wrong guesses

- That memory is most of it. A trade in one room, which fits the cache, still takes 3.6 µs for 27,000 instructions. No function has a tenth of them.
- That the compiler had turned the comparison of eight words into vector instructions, as a comment said. It made thirty instructions, most of them scalar.

## What is left

Calls in sequence to one remote child still take quadratic time. The caller runs again for each answer, and the callee replays each earlier intent. A cure needs a handler's stack
to outlive its turn.

A client with 64 open calls at one address still pays about 1.6 times what one with 8 does, since its records spill into cells of their own. A longer head would need appends and
searches that don't read it whole, in the standby and in `squash` too.
