# store-3: on full disks, a findable context or its owner could not be deleted

2027-01-09 · disks · current

## How it showed
A model that tested real nodes found it. The deletions were answered with "the disks are too full" (`store_full_findable`, `store_full_owner`).

## Cause
The follow-up to the directory of names counted as growth, and each shard judged its part of an event alone. So a deletion was also refused if it emitted a few bytes, or raised a counter at another shard.

## Fix
Each intent tells its coordinator how many bytes and contexts it adds. An event is a deletion if, in all, it leaves fewer contexts or frees 4 KiB. Each of its parts may then add up to 4 KiB, or 32 bytes below half of the reserve. What it tells the directory does not count, nor does the reason on a parked task.

To go by the sum of the bytes alone would let a shard with room push its data onto a full one.

## Test
`full_disks::full_disks_judge_a_deletion_across_shards_as_a_whole`, and `a_deletion_is_served_though_it_tells_the_directory_of_names` in the engine. Both failed before.

## Cost
A reference to an intent is at least three bytes longer between nodes. Each branch adds up its effects once more, and each coordinator its intents. A small branch that would grow a full shard is now prepared and aborted, where it used to wait.
