# `salvage` erased the log of a damaged only replica

2027-01-02 · salvage and lost nodes · replaced by [A rescue in place of a salvage](../decisions/rescue.md)

## How it showed
A second model found it in [the fix for shards with nothing left](salvage-of-a-shard-with-nothing-left.md). With `tolerate` 0, a node starts with a segment or its manifest missing, and the operator follows
the advice of `status` to salvage. The shard went on empty at once. Its page store was set aside, but the confirmed entries since its last checkpoint were deleted, though
`docs/operations.md` says that the files of an only replica are never removed.

## Cause
A damaged replica clears itself for an empty salvage once all the other voters have said that they hold nothing. With no others, that is true at once.

## Fix
A salvage does nothing to a damaged replica that is its shard's only voter, as was the case before that fix. The question that `loom salvage` asks now says that all of a shard's writes may be lost.

## Test
`restarts::a_salvage_leaves_the_log_of_a_damaged_only_replica`, which failed before.

## Cost
Such a shard stays down until its files are put back, or the node's directory is wiped. There is none in speed or format.

## A second opinion
It held, by reading. The other ways in which a salvage clears an only replica keep its files: a log that was set aside whole, and the copy of a bare snapshot, are never removed while the shard has one voter.
The command still answers 200 where it does nothing.
