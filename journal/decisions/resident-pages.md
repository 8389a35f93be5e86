# Resident pages: places, leaves, and a prefetcher that learns

2027-01-01 · events · current

## The problem
A trade's handler took 4.8 µs of 26. The profile put a third of it at the first load from a leaf's slots or bytes: about 17 misses of the cache, one
after another. Another 7% was `memmove`, since a value that changed its length shifted up to 2 KB of neighbours that nobody had fetched.

## What was chosen
- **Eight places in the page for short cells.** A key of four bytes and a value of up to eleven are compared and copied in one piece. Most fields are such.
  The prototype had the macros generate a place for each field. Comparing eight keys at once costs about as little, needs no knowledge of the type when a
  page is loaded, imaged or moved, and keeps unknown fields for nothing.
- **Leaves with sorted slots and unsorted bytes.** A value that outgrows its room goes to the end of the buffer, and the buffer is compacted when it is full.
- **A child is found by its owner's path and its name,** without building its path. Once it has been seen in its owner's list, its own existence stands
  for that list, as long as neither page has a lock. Trusting its existence at once would be wrong during a restore, which lists a subtree last.
- **One test for a quiet run.** If there is no barrier, snapshot or lock, an access only counts its step.
- **Prefetching in five steps over a group of calls.** One run of an event in 4,096 is watched, to learn which strings among its arguments name children and
  entries. Strings are known by their places, so the same code serves both encodings and decodes nothing.

All of it is safe Rust, but for the prefetch instruction.

## Numbers
`cargo bench -p emberfall-game --bench events`, 8,250 players, from a decoded call to its batch and its reply, in µs. The first column already has the
[new retry records](the-numbered-log.md). The first two were taken on a machine that was busy with other work, so only their ratio means anything.

| event | before, busy | after, busy | after, on a quiet AMD EPYC |
| --- | --- | --- | --- |
| trade | 8.4 | 4.4 | 2.2 |
| walk | 3.2 | 2.0 | 1.2 |
| inspect | 8.4 | 8.6 | 6.8 |
| travel | 29 | 22 | 17.8 |

## What was guessed wrong
- Counting instructions promised 0.9 µs for a trade. Much of the rest is loads that wait for narrower stores just before them: a key that is joined from two
  parts and then hashed, or a small vector that is filled and then moved. Searching by the two parts of a key gained only 0.2 µs, so there are many such places.
- `inspect` gained nothing. Its time is in making 80 names and a `BTreeMap` of them, which is the handler's own work.
