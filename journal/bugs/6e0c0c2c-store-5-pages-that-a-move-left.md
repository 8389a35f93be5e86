# store-5: a source that crashed kept the pages that had moved away

2027-01-09 · security · current

## How it showed
A model that tested real nodes found it. A town of 100,000 persons moved, and its old node was killed just then. Their values stayed in the old shard's files after they were deleted (`store_erasure_crowd`).

## Cause
The pages to erase were listed only in the leader's memory. The sweep stood in for that, but goes by the retry window and not by `--erase-within`. The target of a failed move left its pages to the sweep even without a crash, unless its disks were short of room.

## Fix
The duty is a cell of the table `!strays`. The source logs it with the move's decision, and the target with the first chunk. One scan of the subtree's keys erases what the shard does not own, and replaces both lists. A takeover ends the duty without a scan.

## Test
`erasure::a_crowd_leaves_a_source_that_crashes_as_its_move_ends` and `a_deleted_context_leaves_the_target_of_a_move_that_has_failed`. Both failed before.

## Cost
The source lists the subtree's keys once more, and begins to erase one commit later.
