# again-3: a restored visit that did not lapse told the outside of its end again

2027-01-09 · backup and restore · current

## How it showed

A model that tested [restores in place](../decisions/restores-in-place.md) on real nodes found it. A deletion ended a visit, and a restore brought it back. Its player left, or the region was deleted again, and the root counted -1 players (`restore_visit_is_left_by_its_player`, `restore_visit_is_deleted_again`).

## Cause

The mark of a repeat is on the visit's timer. Every end but a lapse cancels that timer.

## Fix

Each end runs `#[on_leave]` under the mark of the timer that it cancels. Marking the whole event was rejected, since the rest of it is new work. So the mark does not reach a context on another shard that the handler calls.

## Test

`in_place::an_event_that_ends_a_restored_visit_does_not_tell_the_outside_again` of the command's tests.

## Cost

The end of a visit decodes its timer.
