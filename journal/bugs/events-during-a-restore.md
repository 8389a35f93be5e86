# Events and backups that met an unfinished restore

2027-01-02 · backup and restore · current

## How it showed
Each was found by reading, and then shown by a test.

- An owner created the root of a subtree that was loaded but not listed, and deleted it. The command then listed a root that did not exist, and said `Restored`. By reading, parts that were loaded after the deletion had lost their unique names.
- By the same gap, an owner could reach a context that was half loaded through `cx.owned` or `create_unique`, and a later part overwrote what it wrote.
- A restore of `/` without some kind overwrote a confirmed event at `/`. The regions are to be restored first, so their follow-ups can arrive then.
- A backup that was taken during a restore had the contexts that were half loaded or not listed, without their marks. They would have come back open.

## Cause
Only calls, follow-ups and views looked at the mark of a closed context. `/` always exists, so it never counted as closed. A backup leaves marks and notes out.

## Fix
An owner lists a subtree only once all of it is loaded. So an event that goes by the lists of children finds it whole, and is let in as before. The other ways in now end the event as `unavailable` at a closed context:
creating it, asking for it by its address, and giving it a child. So do a task's result and a mirror's upgrade there. An event without a client is postponed.
`/` counts as closed while its note says that a backup that is not whole has yet to be loaded. Only the changes of the directory of names pass, since a restore may wait for those.

A backup is rejected as `unsettled` at a note between the stages `naming` and `listing`, or if its own root is closed.

## Tests
In `crates/cli/tests/commands/subtrees.rs`: `no_owner_frees_the_names_of_a_subtree_that_is_being_loaded`, `a_restore_of_the_root_alone_overwrites_no_event_there` and `no_backup_has_half_of_a_restore`.
In `crates/runtime/tests/api/restores.rs`: `no_owner_reaches_a_context_halfway_through_its_restore`, on one shard and on several. Each failed before the fix. A task's result and a mirror's upgrade have no test.

`one_that_is_loaded_again_after_a_deletion_takes_its_names_again` needed the gap for its set-up. A node of an earlier build still has that, so the test now opens the contexts by hand first. Its demands are the same.

## Cost
One more look for a cell when an event creates a context or finds one by its address, and two for a call to `/`. [It adds 15 to 20%](#a-second-opinion-on-that) to the time. Nothing new is stored or sent.
While a restore is interrupted, those events wait, and backups that cover it fail, as does `loom upgrade`, until it is resumed.

## Considered and not done
To hold back every event that enters a closed context would also stop an owner's tick between the listing and the waking, for no gain. To leave an unfinished restore out of a backup would drop the dead letters at its addresses, and keep its reserved names.
A whole world's contexts got such a mark [only later](#a-whole-world).

## A second opinion
- **A timer at `/` was not held back.** The upgrade of an empty root may set one. It ran during a restore without some kind, and what it wrote stayed beside the backup's state. It is now postponed like any event there.
  `a_timer_of_the_empty_root_adds_nothing_to_what_is_restored` failed before. This costs two looks for a cell in each timer at `/`. A whole world's restore [had this gap too](#a-whole-world).
- A task's result waits at a closed context, and is applied once after the restore has loaded it again and ended: `a_tasks_result_waits_while_its_context_is_closed_and_arrives_afterwards`.
- By reading, a mirror asks again for an upgrade that was refused, and postponed timers and follow-ups are tried again. They wait for as long as the restore is unfinished. Ending it by hand does not open its contexts, as `docs/operations.md` now says.
- By reading, `one_that_is_loaded_again_after_a_deletion_takes_its_names_again` reaches the same state as before, and makes the same demands.
- The mend of the timer was read once more. A timer that is held back is undone and postponed, so it is not spent. The tests in `restores.rs` pass, and nothing new was run against it.

The six `features_restore_*` checks and `features_soak_in_place` passed, before the mend of the timer.

## A whole world
**How it showed.** By reading, and then in the tests below. A timer that the empty root's upgrade had set ran after the restore's first note, and what it wrote stayed beside the backup's state. An event at `/` was confirmed
and then overwritten. Calls ran in contexts while the world was still being loaded.

**Cause.** A whole world's restore closed nothing, since it relied on clients being kept away. A timer needs no client, and an operator can be mistaken.

**Fix.** It closes what any other restore closes: `/` from its first note until all is loaded, and each context from its first part until it is woken. Restored timers and follow-ups slept already, and restored tasks are parked.

**Tests.** `a_timer_of_the_empty_root_adds_nothing_to_a_whole_restored_world` in `restores.rs`, and `nor_does_that_of_the_whole_world` and `no_call_meets_a_context_of_a_whole_world_that_is_being_loaded` in `subtrees.rs`. Each failed before the fix.

**Cost.** One more event for each 128 contexts, or for each 256 KiB of them if they are larger. [It adds 15 to 20%](#a-second-opinion-on-that) to the time. A restored follow-up that meets a receiver which has yet to be woken is postponed, for 250 ms at first.
A restore that stops after its first note leaves `/` closed. Nothing new is stored or sent.

**What remains.** Clients must still be kept away. A context that has not been loaded yet is missing, just as it was before the restore began, and a mirror of `/` shows what is there so far.

### A second opinion on that
A world of 100,000 accounts with unique names was restored on real processes, on a busy machine. Waking them took 5.5 s of 33.6 s on one node, and 2.9 s of 23.3 s on three. Every account answered afterwards,
also when two of the three nodes were killed, one after the other, during the waking. An empty backup was restored, and a restore that was refused as `not_empty` left `/` open.

A command that was killed after its first note left `/` closed, and `--resume` then restored everything. One that was killed while it loaded or woke was not resumed, as is documented. In the first case the note by hand of `docs/operations.md` opened `/` again.
By reading, that is also the remedy for a cluster of an earlier build that was kept in use after such an interruption, against the advice: its note closes `/` once it runs this build.

The command's tests passed, with the old backup, and so did the system tests of backups and old directories. So did five `features_restore_*` checks, this project's copy of `features_restore_expires_itself`, both `access_restore_*` checks, `features_soak` and `features_soak_in_place`.
The review's own copy of `features_restore_expires_itself` failed as it did before, since it does not wait until its timer is due. `clients_subscription_after_restore` could not be run, for want of the TypeScript client's packages. The fix was not taken out again.
