# floors-1: a client that has called very many addresses is kept out, and no `ack` frees it

2027-01-02 · flow control · current

## How it showed
The simulator's nemesis had been made to replace a client before it had called many addresses, after a seed had failed. With that change taken back, seed 3000000155 ends with a
client that acknowledges all it can, and is still refused with `overloaded` 30 s after the last fault.

## Cause
An `ack` turns a client's records at a home into a *floor*, which must stay for a window, so that a late duplicate is not applied again. A floor counts 256 bytes against its subject's bound.
So floors alone can fill the bound: 48 of them in that seed, and 262,144 for a player on real nodes. P34 promises that an `ack` frees the bound. Nothing is lost, and the client is served again when the oldest floors expire.

## Fix
An `ack` is true of every home. So at the bound, a head that an `ack` has left without records is removed, and one floor for that client and the whole shard stands for it
(`engine/src/state/retry_records/floors.rs`). A call without a record that this floor covers is `expired`. The floor is logged in the batch that removes the head, goes with the last chunk of every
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

## A second opinion
Two ways were found to apply an acknowledged call again. Both were shown by a test, and mended.
- **A restore raised a backup's floors only on the shard that owned the top of their subtree.** An address beneath it that was on another shard already got neither a head nor a floor. The import now calls each such shard
  (the built-in method `$expire`, within peer protocol 7), which does the same in turn, and it waits for moves that are frozen. Test: `a_restored_floor_holds_at_addresses_that_were_on_other_shards_already`. No test covers that wait.
  A backup's expired dates had the same fault, which mattered if the new cluster had a longer window, and now go the same way (`restored_dates_hold_at_addresses_that_were_on_other_shards_already`). So such an import needs all those shards to be up.
- **A move's target could forget a floor before the decision came,** and it learnt the dates of the source's calls only with the decision. So those dates were not expired, and a call ran again once the clock was set back. The
  dates are now taken in with the floors. Test: `a_call_stays_expired_if_its_floor_is_forgotten_in_the_middle_of_a_move`.

The expected failure had lost its control, with few addresses. That is back. The seeds are stricter without their exemption.

Found by reading, and not changed: the limits bound the floors that a shard begins, and not those that moves bring, and a backup has a shard's floors once for each of its subtrees.

**A second opinion on that.** No client of any role reaches `$expire`, since only a call between shards runs a built-in method (`no_client_can_send_what_shards_tell_each_other_of_that`). A backup of layout 2 has a bound and no stretches, and
that still reached only the top shard. It is now spread too: `the_bound_of_a_backup_that_is_older_than_stretches_holds_on_other_shards` failed before. The wait for moves, and the dates that come with a move's floors, were only read.
