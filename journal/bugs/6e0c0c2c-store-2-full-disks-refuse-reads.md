# store-2: disks that Loom alone had filled refused reads

2027-01-09 · disks · current

## How it showed
A model that tested real nodes found it. Pages took 52 and the log 8 of 64 MiB. After 240 reads none was answered (`store_full_reads`).

## Cause
The log was purged only beyond an eighth of the budget, which is the whole reserve. Pages grew while it was small, and it then grew back for good. So less than half of the reserve stayed free, where every call had to remove something, even a query.

## Fix
A disk that is short of room has its log purged from an eighth of that size. Below half of the reserve a query is served, and so is a read whose retry record takes the place of one that it acknowledges.

Other reads are still refused there, until records expire. Answering without a record would let a retry get another result, and more records would use up the room that deletions need.

## Test
`a_full_disk_gets_back_the_room_of_a_log_that_is_too_small_to_be_purged` in the storage, and `a_query_is_served` and `a_read_is_served_if_its_record_takes_the_place_of_another` in the engine. All failed before.

## Cost
Such a disk's log may be purged once a second.
