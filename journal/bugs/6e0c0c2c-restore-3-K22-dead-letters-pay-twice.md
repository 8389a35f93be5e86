# restore-3 and K22: dead letters paid twice after a restore in place

2027-01-09 · backup and restore · current

## How it showed

A model that tested 6e0c0c2c on real nodes found it. A timer came back beside the dead letter that it had become, and a dead letter came back after it had been retried. `dead-letters retry --from` paid each twice (`restore_timer_and_its_dead_letter`, `restore_known_dead_letter_comes_back`).

## Cause

The address's dead letters and the backup's are of two histories, and were merged as if they were of one.

## Fix

After [a restore in place](../decisions/restores-in-place.md), each letter that only one of them has is marked, and no retry sends it without `--even-if-applied`.

Dropping them would lose goods. A retried letter's receiver may have been within the subtree, and a later letter may carry what an outsider paid in.

## Test

`in_place::a_timer_and_the_dead_letter_that_it_has_become_pay_once` and `a_dead_letter_that_was_retried_is_sent_again_only_if_the_operator_insists` of the command's tests, which failed before the fix.

## Cost

Nine bytes for each marked letter, which backups of layout 6 carry. Letters between two subtrees that are both restored in place need the option too.
