# record-11: a sender's follow-ups changed places when it changed owner

2027-01-09 · timers, follow-ups, tasks and names · current

## How it showed
A model that tested real nodes found it. While the receiver's node was silent, ten of ten senders had their second follow-up arrive first (`record_order_sender_changes_owner`).

## Cause
Queues belong to the sender's address, and nothing tied the new one to the old.

## Fix
For each receiver to which the context has something under way, its new address gets a *marker* at the head of the queue. That is a follow-up to the old address, which answers once the context's earlier ones have ended.

Taking the pending follow-ups along would have lost exactly-once: their retry records are under the old address, and their numbers are readings of its clock. One marker for all queues would have let a dead receiver hold up the others.
A retried dead letter must not count as an earlier follow-up. If the context has come back meanwhile, it would stand behind a marker that waits for it.
A job remembers what its runs have found under way, or each follow-up that ended would change the parcel, and with it the call to the new owner.

## Test
`namesakes::follow_ups_keep_their_order_when_their_sender_changes_owner`, among the API's tests.

## Cost
A change of owner reads the pending follow-ups at each address, and logs a marker for each receiver among them. For those that an earlier release stored, see [twin-3](6e0c0c2c-twin-3-an-old-follow-up-is-overtaken.md).
