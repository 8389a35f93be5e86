# known-11: follow-ups kept a context's clients out

## How it showed
A thousand senders gave one context 100 s of work in follow-ups, and a client's call there was not served within 10 s (`known_follow_ups_keep_clients_out`).

## Cause
Follow-ups and clients' calls shared their unit's list in the shard's queue. No window holds follow-ups back, so that list was always too long, and each client's call was declined.

## Fix
A unit's follow-ups have a list of their own, which takes its turns like another unit. Allowances still go by both lists together.

## Test
`a_flood_of_follow_ups_keeps_no_client_out_of_their_receiver`, in the engine's standalone tests.

Afterwards the reproduction's client "got ok after 0.2 s".

## Cost
A client's call can pass follow-ups that were queued before it. Nothing ordered the two. A unit that is flooded with both gets two shares of the fair half of the time.

## What remains
Follow-ups to very many units of one shard still fill its queue. The other half of known-11, a lane that is full only of reading very large calls, was not touched.
