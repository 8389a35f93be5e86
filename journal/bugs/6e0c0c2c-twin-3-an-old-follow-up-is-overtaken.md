# twin-3: an old follow-up was overtaken after a change of owner

2027-01-09 · timers, follow-ups, tasks and names · current

## How it showed
A model that tested an upgrade on real nodes found it. 6e0c0c2c left a follow-up pending. After the upgrade its sender changed owner and sent another, which came first (`twin_old_follow_up_overtaken`).

## Cause
A marker waited only for follow-ups that bear its context's id, and old ones bear none.

## Fix
An old follow-up counts as sent by any context that leaves its address. It stands before every marker in its queue, so the waits can't form a circle. A retried dead letter is still not waited for.
If the sender changed owner before the upgrade, nothing leads back to its old address, and the order is not kept.

## Test
`an_old_follow_up_is_waited_for_unless_it_has_been_a_dead_letter`, among the engine's tests.

## Cost
A context may wait for the old follow-ups of a namesake.
