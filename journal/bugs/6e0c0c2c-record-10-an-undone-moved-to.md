# record-10: a rejection told of a change of owner that it undid

2027-01-09 · timers, follow-ups, tasks and names · current

## How it showed
A model that tested real nodes found it. An event gave a context to itself, and was rejected with `no_such_context` and a `moved_to` that never existed (`record_undone_moved_to`).

## Cause
Any missing callee gave its forwarding address to the whole event, even one that this event had just written.

## Fix
Only the call's own target gives `moved_to`, since a client sends its whole call there. To call a context that the event has detached is `handler_failed`.

## Test
`namesakes::a_rejection_does_not_tell_of_a_change_of_owner_that_it_undoes`, among the API's tests.

## Cost
None.
