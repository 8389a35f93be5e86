# A restore in place overwrote a follow-up's effect

2027-01-02 · backup and restore · current

## How it showed

A context that took several parts was being restored into its own cluster. A follow-up from another region was applied after the first part, and a later part overwrote what it had written. Its sender took it for done.

## Cause

A context exists from its first part on. An operator can keep clients away from a restore, but not the follow-ups of the rest of the world.

## Fix

The restore of a backup that is not whole marks every context as `CLOSED` in the event that makes it exist, until `WAKE`. A follow-up to such a context is postponed.
Contexts without timers or follow-ups are woken first, so that few restored follow-ups meet a closed receiver.

An owner's event that reaches into the subtree was [held back only later](events-during-a-restore.md).

## Test

`a_follow_up_that_reaches_a_context_halfway_through_its_restore_is_not_lost` in `crates/runtime/tests/api/restores.rs`. Without the fix the follow-up was neither applied nor kept.

## Cost

A subtree's restore sends one more event for each 128 contexts, and the command keeps their paths in memory. Each follow-up looks for one more cell. Neither was timed.
