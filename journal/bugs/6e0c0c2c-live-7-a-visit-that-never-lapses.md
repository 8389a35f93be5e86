# live-7: a visit never lapsed while its context kept changing owner

2027-01-09 · timers, follow-ups, tasks and names · current

## How it showed
A model that tested real nodes found it. A table went to another hall every 1.5 s, and still had a visit 20 s after its connection had closed (`live_visit_never_lapses`).

## Cause
Each arrival gave the visit a whole lease and grace again.

## Fix
The shard that a context leaves tells the next one how long its unvouched visits have left. The message is neither stored nor repeated, and a loss only starts the times afresh. At least a lease is left to a client that is still within its grace.

A connected client of a very restless context may never get on a roll, and would now lapse. So its query `loom.visit` counts as a sign of life too.
Storing the time in the visit's timer was rejected: a parcel must be the same in each run of its event.

## Test
The script `namesakes::a_visit_to_a_restless_context_lapses_unless_its_client_keeps_asking_for_it`.

## Cost
One message for a change of owner with unvouched visits. The times still start afresh after a move or a failover, and if one event gives a context two new owners in turn.
