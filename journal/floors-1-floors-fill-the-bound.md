# floors-1: a client that has called very many addresses is kept out, and no `ack` frees it

## How it showed
The simulator's nemesis had been made to replace a client before it had called many addresses, after a seed had failed. With that change taken back, seed 3000000155 ends with a
client that acknowledges all it can, and is still refused with `overloaded` 30 s after the last fault.

## Cause
An `ack` turns a client's records at a home into a *floor*, which must stay for a window, so that a late duplicate is not applied again. A floor counts 256 bytes against its subject's bound.
So floors alone can fill the bound: 48 of them in that seed, and 262,144 for a player on real nodes. P34 promises that an `ack` frees the bound. Nothing is lost, and the client is served again when the oldest floors expire.

## Fix
An `ack` is true of every home. So at the bound, a head that an `ack` has left without records is removed, and one floor for that client and the whole shard stands for it
(`engine/src/state/floors.rs`). A call without a record that this floor covers is `expired`. The floor is logged in the batch that removes the head, goes with the last chunk of every
move and into every backup, and is forgotten like a head: once its latest date is a window old, in the batch that expires that date.

## Tests
`retries::an_ack_frees_a_client_that_has_called_many_addresses_and_its_calls_stay_expired_when_those_move` is the former expected failure, with a move and repeats added.
`records::tests::an_ack_frees_the_floors_at_any_number_of_homes_and_their_calls_stay_expired` covers a failover, a restore and the forgetting. Three seeds of the simulator were
exempt from its closing checks because of this bug. That exemption and its verdict `floors` are gone.

## Cost
A new page `!floors`, a new field in a move's chunks and a new cell in backups, within data format 5, peer protocol 7 and backup layout 4. Each call looks into one more map, which is usually empty.

## What remains
These floors count against no bound, so a shard begins at most 1,024, and 64 for one subject. Further clients keep a floor at each home, as before. And names that are no longer used send no `ack`, so
a subject can still fill its bound by using very many.
