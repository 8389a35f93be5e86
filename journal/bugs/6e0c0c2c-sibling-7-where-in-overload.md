# sibling-7: `where` gave no answer for a flooded context

2027-01-09 · nodes, moves and balancing · current

## How it showed
A model that tested the promises about time noticed it on real nodes.

## Cause
An operator's request joined the queue of the context that it named, and was declined like any call. `inspect`, `move`, the remedies and the cut of a backup went the same way. `status` asks no shard, and was answered.

## Fix
Those requests start as they come. An upgrade for a mirror still queues, since any client can cause one.

## Test
`an_operator_is_answered_at_once_about_a_flooded_context`, which failed first.

## Cost
One comparison for each call.
