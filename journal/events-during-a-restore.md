# Events and backups that met an unfinished restore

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
One more look for a cell when an event creates a context or finds one by its address, and two for a call to `/`. It was not timed. Nothing new is stored or sent.
While a restore is interrupted, those events wait, and backups that cover it fail, as does `loom upgrade`, until it is resumed.

## Considered and not done
To hold back every event that enters a closed context would also stop an owner's tick between the listing and the waking, for no gain. To leave an unfinished restore out of a backup would drop the dead letters at its addresses, and keep its reserved names.
A whole world's restore still needs clients to be kept away, since its contexts have no such mark.

## A second opinion
- **A timer at `/` was not held back.** The upgrade of an empty root may set one. It ran during a restore without some kind, and what it wrote stayed beside the backup's state. It is now postponed like any event there.
  `a_timer_of_the_empty_root_adds_nothing_to_what_is_restored` failed before. This costs two looks for a cell in each timer at `/`. By reading, a whole world's restore still has this gap between its first note and its first part.
- A task's result waits at a closed context, and is applied once after the restore has loaded it again and ended: `a_tasks_result_waits_while_its_context_is_closed_and_arrives_afterwards`.
- By reading, a mirror asks again for an upgrade that was refused, and postponed timers and follow-ups are tried again. They wait for as long as the restore is unfinished. Ending it by hand does not open its contexts, as `docs/operations.md` now says.
- By reading, `one_that_is_loaded_again_after_a_deletion_takes_its_names_again` reaches the same state as before, and makes the same demands.
- The mend of the timer was read once more. A timer that is held back is undone and postponed, so it is not spent. The tests in `restores.rs` pass, and nothing new was run against it.

The six `features_restore_*` checks and `features_soak_in_place` passed, before the mend of the timer.
