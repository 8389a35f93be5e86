# Large pages are built aside

2027-01-08 · storage · current

## The problem
A page is loaded whole, and the lane did that. A map of a million entries thus held up every context of its lane for about 390 ms, whether an event needed it or the sweep came by.
A warm heir spares a new leader that only for the pages that were lately written.

## The design
A side job builds any page of over 256 KiB, and any page that the system has not cached. Before, it only brought the latter into the cache, and the lane read it again.
The page is handed out only if the tail has taken no write to it meanwhile. The sweep pauses for a large page, for a sixteenth of the retry window at most.

## Options
- **Loading leaf by leaf** would also spare the map's own events the wait, and the memory. Every read of a cell would have to be able to wait, and a checkpoint to image a part of a page. It was not built.
- **Letting the sweep wait for every uncached page** would slow it to one page a turn.

## Tests
`a_large_page_is_built_by_a_side_job_and_given_out_only_as_it_is` writes to the page during its load, with and without a checkpoint in between.
