# disk-8: a small disk on which one large value was replaced stopped serving again

2027-01-09 · disks · current

## How it showed
A model ran `disk_full_of_dead_log` again. After 23 writes of 6 MB, pages took 68 and the log 22 of 128 MiB, and the next write was refused for good.

## Cause
It was not the log, as the check's name suggests. Each write had become a delta, and the store folds no chain of under 16. By then it was too long for the room, and had left too little for one more event.

## Fix
The engine [asks for a survey](../decisions/thinning-large-pages.md) at three times the page's size, however few the deltas are.

## Test
`full_disks::a_context_that_is_too_large_for_the_engine_to_keep_takes_a_few_times_its_size`, which failed before.

## Cost
As for store-1.
