# K59: a slow reader kept another's huge result from being delivered

2027-01-09 · clients · current

## How it showed
A model found it while it mended [clients-8](clients-8-large-result.md). Of two connections with results of 40 MiB, the second was closed.

## Cause
A lane spared one connection from its bound on buffers, for as long as that took a byte every 15 s.

## Fix
It spares up to four, with 128 MiB together. Beyond that, one that will have read all in less than half the time takes the place of a slower one.

Readers who are equally slow still wait for each other, by being closed and asking again. Some bound must hold. To write such replies to a file was considered and not built, since a lane must not wait for a disk.

## Test
`two_results_that_are_larger_than_a_lanes_buffers_wait_for_their_slow_readers`, which was expected to fail, and `a_slow_reader_gives_way_only_to_a_much_quicker_one`.

## Cost
A lane can hold 128 MiB beyond its bound for several connections, as it could for one. Each write to a socket adds to one more counter.
