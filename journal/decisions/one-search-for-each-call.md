# One search for each of a call's needs

2027-01-08 · performance · current

The aim was an engine that is three times cheaper, from the executor's start to the sealed batch. **These changes make it 15% cheaper.**

## The problem

The engine's benchmark had 8,000 players, who fit the caches. With a lane's real share of 83,000, the game's mix costs 5.8 µs there, and its profile has
the shape of a real node's, where running events is about 30% of all time. That profile is flat. A trade took 30,000 instructions, and no function had over 5%.
In the mix, `inspect` took 13%, prefetching 11%, retry records 13%, trades' handlers 10%, `travel` 6%, and the call's digest 5%.

The roofline is about 0.65 µs for a trade, going by a typed spike that has none of today's layers.

The closed set of types, digests, keyed randomness and erasure had not made an event dearer. On one lane with 83,000 players, side by side on a busy machine
and both behind, the release took 39.2 µs and the code with those four took 39.4.

## The steps

`cargo bench -p emberfall-game --bench events` was built for each step, with thin LTO and no profile. All builds ran at once on a quiet 32-core EPYC.
The figures are medians in µs, of nine runs for the mix and of three for the others. Single runs differ by up to 15%, so **most single steps are near the noise.**
Instructions are callgrind's, for a trade.

| step | mix | trade | one room | the same, 64 calls open for each client | instructions |
| --- | --- | --- | --- | --- | --- |
| before | 5.77 | 4.28 | 4.66 | 9.14 | 30,000 |
| 1. One search for the home, the children, the head and the account; a reused job | 5.52 | 4.13 | 4.21 | 7.81 | 28,500 |
| 2. Digests straight from MessagePack's tokens | 5.33 | 4.14 | 3.90 | 7.21 | 27,300 |
| 3. Prefetch rings, lists of children and scans; keep spare bytes; one-shot SipHash | 5.18 | 3.99 | 3.81 | 7.22 | |
| 4. The likely token in line; one allocation for a result; a map's entries copied once | 5.01 | 3.84 | 4.05 | 7.26 | 26,500 |
| 5. Compact a leaf within its buffer; replace a value with one look | 4.90 | 3.94 | 3.64 | 7.27 | 26,400 |
| *Dropped:* prefetch for the next four calls while one runs | 5.08 | 3.74 | 3.77 | 7.51 | |

By themselves, `walk` went from 2.4 to 2.1 µs, `say` from 2.7 to 2.3, `inspect` from 12.6 to 10.5, and `travel` from 20.5 to 19.6. A player's image went from 2.4 to 2.0
(measured with the dropped step).

## The choices

- **No second path for the usual call.** A prototype had one, which had to decline whatever the checks would stop. Here the one path hands on what it has found.
  Slots and positions are only guesses, and each is checked against the path or the key. A `Vacancy` is a fact, and holds only while the count of changes to records
  stands still. So a restore, which moves records during its run, needs no special case.
- **No open heads.** The prototype kept a busy client's records in a queue beside a stale cell, which every split, eviction, move, snapshot and image had to mind.
  Here a call reads its head's items once, and an append reads only those that it drops. Eight open calls cost 4.3 µs against 3.6 for one. With 64 the records spill
  into cells of their own, and a call still costs twice as much. Open heads were not built again to compare.
- **One `unsafe` line.** `as_text` skips the check of UTF-8 for ASCII. That check took 1,200 of a trade's instructions, and has left the profile. Its time was not measured apart.
  A test compares it with the standard library's. Tags are compared without intrinsics.
- **A ring stays in cells,** since its stored form is that. The prefetcher learns its size, and works out the next slot from the count.

## Wrong guesses

- That staggering the prefetcher's steps would hide the tenth of the time that it stands waiting. It gained nothing.
- That remembering a map's last entry would save most of the cost of finding it again. Checking the guess cost nearly as much, until the check stopped computing the key's tag.
- That timings on a busy machine could guide this. One build took from 4.9 to 8.6 µs on the mix there.

## What is left

Generated field slots were not built. Reading and writing single fields is about 3,000 of a trade's instructions and a fiftieth of the mix, so slots can't give a factor
either. The cost is in the number of layers: job, checks, run, write set, cells and batch each copy or check the same few bytes. A factor of three needs typed
pages and a log that handlers write directly. Two events stand out in the mix. `inspect` keeps a kilobyte in its retry record, which a query would not.
`travel` encodes a player's cells twice and builds them again, where it could hand over the leaves.
