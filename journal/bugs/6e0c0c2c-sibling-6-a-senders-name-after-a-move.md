# sibling-6: the index of dead letters kept the name of a sender that had moved

2027-01-09 · security · current

## How it showed
A model found it by reading, as a sibling of store-4. A script then showed the name on five disks after the letter had been retried.

## Cause
An entry whose sender had moved away was dropped only when an operator's listing met it.

## Fix
The [review of the indexes](6e0c0c2c-store-4-a-timers-name-after-a-move.md) covers this one too.

## Test
`erasure::the_sender_of_a_dead_letter_leaves_the_index_of_the_shard_that_it_has_moved_from`, which failed before.

## Cost
None beyond the review's.
