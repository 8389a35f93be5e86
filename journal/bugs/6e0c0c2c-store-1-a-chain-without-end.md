# store-1: one context that was overwritten filled the disks

2027-01-09 · disks · current

## How it showed
A model that tested real nodes found it. 28 MiB of live entries took 1,268 MiB. After a restart, reading or deleting the context ended the node (`store_large_overwritten`, `store_large_restart`, `store_large_crash`).

## Cause
The engine had no room to keep so large a page. The store held the size of the *chain* against its room, which shrank as the chain grew. And a read took the whole chain into memory.

## Fix
[Large pages are thinned](../decisions/thinning-large-pages.md), and long chains are read one image at a time.

## Test
In the store, `a_page_that_is_too_large_to_fold_keeps_to_a_multiple_of_its_size`, `a_new_leader_shrinks_a_bloated_page_that_nobody_writes` and `a_bloated_page_is_never_in_memory_with_all_its_images`. All failed before. `large_pages_outlast_any_writes_with_any_room` holds random writes against a plain replay.

## Cost
A page that the engine does not keep is read again by a side job whenever twice its size and 16 KiB have been written to it. Its checkpoint waits for that.
