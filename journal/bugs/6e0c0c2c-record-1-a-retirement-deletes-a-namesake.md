# record-1: `delete_self_if` deleted a namesake

2027-01-09 · timers, follow-ups, tasks and names · current

## How it showed
A model that tested real nodes found it. A match asked to be deleted, and was replaced before its owner acted. The owner deleted the new one, 20 times of 20 (`record_namesake_is_deleted`, `types_retire_new`, `types_retire_moved`).

## Cause
The request named the child by its path alone.

## Fix
The request carries the child's *tenure*: its id, mixed with how often it has itself been detached. The owner compares that before it asks the condition. See [the design](../decisions/a-context-is-its-identity.md).

The id alone would delete a context that has gone away and come back, against the API's text. The count of all changes of owner would spare one whose owner has been carried off with it, and that context would stay for good.
A request whose owner has been replaced is dropped, and leaves no dead letter. One that an earlier release stored has no tenure, and still goes by the name.

## Test
`namesakes::a_retirement_deletes_only_the_context_that_asked_and_only_under_the_same_owner`, among the API's tests.

## Cost
One more round trip if the child is on another shard, and a byte in a context that has changed owner.
