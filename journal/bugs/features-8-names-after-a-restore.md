# features-8 (b) and (c): unique names after a subtree's restore

2027-01-02 · backup and restore · replaced in part by [Listing the contexts that `find` did not know](../decisions/listing-older-contexts.md)

## How it showed

(b) A bag was restored where its owner no longer was, which made a second owner with the same unique name. (c) A region's backup had changes of names on their way. After its
restore, names were taken that no context had.

| reproduction | before | after |
| --- | --- | --- |
| `features_restore_owner_name` | fails: the restore succeeded; accounts: /region:eu/town:east/account:ada /region:us/town:main/account:ada | passes: the restore was refused; accounts: /region:us/town:main/account:ada |
| `features_restore_replays_names` | fails: no account exists; `ada` is taken, `bob` is taken | passes: no account exists; `ada` is free, `bob` is free |

## Cause

(b) `ADOPT` creates missing owners, and names were taken only for the parts. Those owners also lacked their `version`, so their upgrade ran on empty state.
(c) `loom.enlist` sets an entry as it stands after all changes, and the restored `loom.relist` follow-ups then applied those again. It also took any count above zero for its own, so
the deletion's own change, if it came late, freed a name that was in use again.

## Fix

(b) The command asks which owners are missing, and takes their names with the others. The engine tells the application of an owner that it has created.

(c) A backup without the directory is imported without `loom.relist`. `loom.enlist` takes a name only if it has no entry, and answers `unsettled` while a count for the same path is
left, which the command waits for. A name that it takes is marked as *reserved* until its context exists. So a restore that was stopped before it wrote anything can be run again, and one that
loses a race for a name releases the others.

## Test

`an_owner_that_a_restore_creates_has_its_unique_name_and_its_version` in `crates/cli/tests/commands/subtrees.rs`. In `crates/runtime/tests/api/restores.rs`:
`a_subtree_replays_no_change_of_a_name_and_sends_by_name_only_within_itself` and `a_restore_takes_over_a_name_that_it_has_reserved_and_no_other`. Each fails without the fix.

## Cost

Buckets have a new field, which is empty outside a restore, and each change of a name reads it. A restore sends three events for each name, and not two.
An owner that exists when the restore begins must stay where it is until the end, which is one more reason to keep clients away.

## A second opinion

Both reproductions pass, and in `features_soak_in_place` no name of a restored context was free afterwards.

The condition under Cost was a way to double a name: an owner that left between the vetting and `ADOPT` was created again at its old path. The command now sends `REJOIN` to a unique owner that it
found present, which rejects if that is gone, and the restore stops. The test is `an_owner_that_has_left_during_a_restore_is_not_created_again`. It tests the event; the race in the command was not run.
