# restore-4: timers and visits that were restored in place acted on the outside again

2027-01-09 · backup and restore · current

## How it showed

A model that tested 6e0c0c2c on real nodes found it. A timer paid an account in another region for the second time, and a visit's end was counted twice at the root (`restore_timer_pays_outside_again`, `restore_visit_leaves_twice`).

## Cause

Only the backup's own follow-ups were kept within the subtree. What its timers and follow-ups sent when they ran again was new, and went anywhere.

## Fix

Work that [a restore in place](../decisions/restores-in-place.md) repeats carries a `Replay`, and passes it on to the follow-ups, reports and timers that it causes. Its follow-ups to the outside are held as marked dead letters, and its tasks are parked.

## Test

`in_place::what_a_timer_has_set_off_outside_is_not_done_again` and `a_visit_that_has_ended_does_not_end_again_for_the_outside` of the command's tests, which failed before the fix.

## Cost

One byte in each stored timer and follow-up, in each follow-up's request, and in each call to another shard. An event's facts are a word longer. Facts for feeds are still recorded again.
