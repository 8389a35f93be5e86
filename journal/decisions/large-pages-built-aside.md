# Large pages are built aside

2027-01-08 · storage · current

## The problem
A page is loaded whole, and the lane did that. A map of a million entries thus held up every context of its lane for about 390 ms, whether an event needed it or the sweep came by.
A warm heir spares a new leader that only for the pages that were lately written.

## The design
A side job builds any page of over 256 KiB, and any page that the system has not cached. Before, it only brought the latter into the cache, and the lane read it again.
The page is handed out only if the tail has taken no write to it meanwhile. The sweep pauses for a large page, for a sixteenth of the retry window at most.

| the longest wait in ms, with a million entries | the map | a neighbour on its node |
| --- | --- | --- |
| a handover, in three runs | 40, 27, 66 | |
| a kill while the map is in use, in two | 40, 55 | 35, 55 |
| a kill after 70 s of rest | 522 | 76 |
| a kill straight after the map was filled | 1,199 | |

Six nodes shared three or four cores of a busy machine. The first two rows are the gain of warm heirs, and the third row's neighbour is this change's. No run without it was made beside these.

## Options
- **Loading leaf by leaf** would also spare the map's own events the wait, and the memory. Every read of a cell would have to be able to wait, and a checkpoint to image a part of a page. It was not built.
- **Letting the sweep wait for every uncached page** would slow it to one page a turn.

## Tests
`a_large_page_is_built_by_a_side_job_and_given_out_only_as_it_is` writes to the page during its load, with and without a checkpoint in between.
