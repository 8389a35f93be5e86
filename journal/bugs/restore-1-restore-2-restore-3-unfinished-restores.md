# restore-1, restore-2, restore-3, restore-6: restores that have not ended

2027-01-02 · backup and restore · current

## How it showed
Each had a test in `crates/runtime/tests/api/restores.rs` that was expected to fail. A subtree's restore that was interrupted left contexts that no owner listed, and a second run was `not_empty` (restore-1).
A mirror showed a subtree while it was being loaded (restore-2). A retry record that had been garbled by hand passed the vetting, and stopped the import halfway (restore-3).

## Cause
Nothing recorded which restore had loaded what. Views and clients' calls did not look at the mark of a closed context. Only the import parsed retry records.

## Fix
- A restore of less than the whole world notes its id, its backup's stamp and its stage at its root. `--resume` goes on from the start of that stage, with the same id. To import a part twice changes nothing, once the vetting has
  dropped the start of a long value. No part is imported once anything may have been woken.
- A call to a closed context gets `unavailable`, since the second import would overwrite its effect. Views take a closed context for missing, and a subtree's root is woken last.
- The vetting parses each retry record that it has whole. It tells the command which parts end within a value, so that it does not take the rest of one for a whole record.

## Test
The tests of restore-2 and restore-3 now pass. The first marks its parts as the command does, which it did not before. That of restore-1 asked for a second `CHECK` to pass. It is replaced by
`a_restore_in_place_that_was_interrupted_after_any_part_can_be_resumed`, and by `one_whose_restore_was_interrupted_is_resumed` for the command.

## Cost
Five more events for a subtree's restore, and one more look for a cell in each call. A client that calls into an unfinished restore waits until an operator resumes it. There is one more cell of an address, which no backup has.

## What remains
An owner's event was [held back only later](events-during-a-restore.md).

## A second opinion
- **`--resume` beside a first command that was only paused destroyed data.** That one's later parts overwrote what events had confirmed since, and left the tail of a long value in place of the whole. Each run now has a number.
  `loom.restore.resume` takes the next one at the root, and the vetting leaves it at every address, which then rejects the imports and notes of earlier runs. Nor can one restore note its progress over that of another.
  `a_run_of_a_restore_changes_nothing_once_another_has_resumed_it` and `a_restore_notes_no_further_stage_once_it_is_resumed_and_none_over_that_of_another` failed before. It costs a cell at each address of a resumed restore, for good.
  That is a new kind of cell within format 5, which no backup has.
- **A subtree that its owner had deleted during the listing was listed again** by `--resume`, though it did not exist. The command now looks first, removes the marks, and says so. This was found by reading, and
  `one_whose_restore_was_interrupted_is_resumed` now covers it. Its pretended restores have different ids, since a second one with the first one's id would be an earlier run.
- **The root was not always woken last.** It came last in its chunk, but a shard wakes all its paths of a chunk at once, so an owner's mirror could show the subtree without its parts on other shards. It now has an event of its own.
  This too was found by reading, and has no test. No other fault of a live mirror was found, by reading alone.

The changed tests are as strict as before. That of restore-1 asked for a remedy that does not exist, and its successor checks every point of interruption. That of restore-2 now sends what the command sends.

Another model read the change to `one_whose_restore_was_interrupted_is_resumed`, and found it as strict. Every assertion is kept, and only the second pretended restore's id differs. To load it again would still fail the test, by an error or by the coins.

## A second opinion on that (restore-6)
**A command that was paused between its vetting and its first note still destroyed data.** It had left nothing to resume, so a second command restored the subtree afresh, and the first then overwrote what events had confirmed since. The same happened if the
owner created the subtree's root meanwhile. The first note is now `not_empty` if that context exists. `a_restore_does_not_begin_if_its_subtree_has_come_to_exist_since_the_vetting` failed before. It costs one read.

That check could not serve a restore of `/`. The root always exists, the restore's own unique names may have changed it by then, and a whole world had no note.

## Commands that are paused (the rest of restore-6)
The tests are in `crates/cli/tests/commands/subtrees.rs`. They run the command behind a relay that holds back one of its calls.

- **A restore of `/` that was paused after its vetting overwrote what was confirmed since a second one had ended.** Every restore now notes a first stage before it takes any name. At `/` that note checks again that the root is empty.
  From then on it keeps other restores out, and a restore also asks its root's owners for their notes. One that is refused releases its names and removes its note. A whole world's still can't be resumed, since its contexts are open to calls.
  `a_restore_of_the_root_that_was_paused_overwrites_nothing` and `a_restore_of_the_root_does_not_begin_over_what_was_stored_since_the_vetting` failed before. `one_that_stops_at_its_names_is_resumed_or_leaves_nothing` and `none_begins_within_a_restore_that_is_unfinished` cover the new steps.
- **A command that was paused near its end opened a later restore of its subtree too soon,** once another had resumed its own. Its wakes, its listings at the owners and its last note named no run. They do now, and a run that resumes marks the owners too.
  An address also remembered only the last restore that was resumed there, so a later one let the first one's imports in again. It now has a cell for each.
  `a_command_that_was_paused_near_its_end_leaves_a_later_restore_alone` failed before, at the wakes. It pauses at each of these four steps.
- **A restore missed one within it that had begun during its vetting,** and both loaded. After its first note it now vets its addresses again, without their cells. So each of two looks for the other after its own note, and at least one is refused.
  `none_begins_around_one_that_began_while_it_was_vetting` failed before. To note before the vetting would save that pass, but a command that was stopped while it vetted would then have changed the cluster.

**Cost.** A subtree's restore takes one more event, and one for each owner, or two if it resumes. A whole world's takes five more. Each visits its addresses once more, and the command keeps their paths in memory. A restore that is interrupted while it takes its names now needs `--resume`.
Each restore that is resumed leaves a cell at each of its addresses and owners. The note and that cell have changed within format 5, and no backup has either.

## A second opinion on the paused commands
The fixes hold for the cases that they name, and are better than the bugs. Four more cases failed, each in a new test, and are mended.

- **A restore that was resumed and then refused freed the names of another,** so a second context could take a unique name. This came with the stage `naming`. A command that had stopped just after its first note had not yet looked for overlapping restores,
  but `--resume` took the addresses and names for its own. By reading, it would also have dropped the start of a long value that the other was loading. The first stage is now `checking`, and `naming` is noted only after that look.
  `--resume` removes a note of the first stage, and begins anew. The test is `one_that_is_resumed_and_refused_leaves_the_names_of_another`.
- **A whole world's restore that had written only its note barred every restore from that cluster.** It too is now begun anew by `--resume`. The test is `one_of_the_whole_world_that_has_only_its_note_is_resumed`.
- **A command that was paused at its names took them for good,** if another had resumed its restore and the subtree had been deleted since. It could likewise have released or confirmed those of a later run.
  `loom.enlist` now names its run, and a bucket of the directory rejects one if it has seen a later one. The test is `a_command_that_was_paused_at_its_names_takes_none_once_it_is_resumed`.
- **An outer restore missed an inner one whose root was not in its backup.** The inner one then created the outer one's root, open to calls, and the outer one loaded over it. An owner now lists no child that its own unfinished restore covers,
  so the inner one stops, and is resumed later. The test is `none_creates_an_owner_that_another_is_about_to_load`.

This costs one more note for each restore, a read for each name and owner, and a cell for good in each bucket that a resumed restore has asked.

**The tests.** With the fix of each taken out of the command, these failed: `none_begins_within_a_restore_that_is_unfinished`, both halves of `one_that_stops_at_its_names_is_resumed_or_leaves_nothing`, and the pauses at the last note and at the listing.
The pause at the import did not fail when the first command's parts were let in, since they were the same as the later restore's. `one_that_was_paused_at_its_parts_loads_none_after_a_later_restore_was_resumed` does.
The only older test that changed, `a_restore_of_the_root_does_not_begin_over_what_was_stored_since_the_vetting`, lost its mark as expected to fail and kept its assertion. A player who calls `loom.restore.supersede` is `forbidden`, which `testing/system/tests/client.rs` now checks.
By reading, f884216 left neither notes nor runs, and the events still take the arguments of its command.

## A third opinion on restores that overlap
Keep 8f30b465 and e3f24d4. Reading found nothing against the stage `checking` or the runs in `loom.enlist`. Three more cases failed, each in a new test of `subtrees.rs`, and are mended.

- **An inner restore still created an owner that an outer one then loaded over,** if that owner lay beneath the outer one's root. Owners were listed from the bottom, so the note at that root was met too late, and a confirmed write to the owner was lost.
  Missing owners are now first created from the top, by a `loom.restore.adopt` that lists nothing. So either the outer one's root exists before its note, or the inner one stops before it has created anything there.
  The test is `nor_one_that_lies_beneath_the_root_of_the_other`. To read the owners' notes again before the listing was considered, and leaves a race. To list from the top would leave an owner with a child that is missing.
- **A restore loaded over a context that had come to exist after its note,** as when an owner's event creates the subtree's root. A subtree's import now rejects, with `not_empty`, a context that exists and has no mark of a restore.
  Once that is deleted, `--resume` goes on. The test is `none_loads_over_a_root_that_its_owner_has_created_meanwhile`. By reading, this also stops a restore of `/` without some kind, whose root always exists, if it begins
  between two steps of an inner one. It then loses nothing, but must start again in a new cluster.
- **A refused restore freed a unique name that another still needed,** so a second context could take it. Two restores share the reservation of a missing owner's name. A bucket now keeps the ids of those that hold one, and the last to release it frees the name.
  The test is `one_that_is_refused_leaves_a_name_that_it_shares_with_another`.

This costs one more event for each owner above the root's own, a read for each part, and a cell for each name while it is reserved. That cell is new within format 5, and a reservation without it is released as before.
A node of an earlier build rejects the new use of `loom.restore.adopt`, so a restore of a deep subtree stops there, and is resumed after the rollout.

## A fourth opinion, and owners that leave
Keep aba5e4eb. By reading, each context's first part has its mark, so neither `--resume` nor an old backup is refused by the new check. The cell `reserved_by` ends with its reservation, and gets into a backup only together with that.

**A restore still created an owner whose unique name had gone to another context.** It took the names of missing owners only when it began. If an owner was deleted later, the restore stopped, but `--resume` created it again without its name.
The same happened with no `--resume` if another restore had brought a missing owner, and that had been deleted since. Before the listing, a restore now looks again at each such owner, and takes the name of one that is missing.
If another context has it, the restore stops, and can be resumed once the name is free. One that finds an owner present also reads the owners' notes again, since an outer restore may have loaded that one, and not yet those beneath it.
That last step was found by reading, and has no test. The others have `one_that_is_resumed_creates_no_owner_whose_name_has_gone_to_another` and `nor_does_one_whose_missing_owner_has_come_and_gone`.

This costs two events for each missing owner with a unique name, and one for each owner if any such is present.

## An owner and its name in one event
**That second look left a gap.** A command could be paused just after it, while a second restore brought the owner and an event then deleted or moved it. The first then created it again, though another context had its name.
To keep the reservation past the other restore's end would have covered a deletion, but not a move.

An owner with a unique name is now created only by the step `create` of `loom.enlist`. That is one event of the root, which creates the owner and takes its name for good, or does neither. The listing then uses `loom.restore.rejoin`, which creates nothing.
The second look stays, so that a restore whose name is gone mostly stops before it has created the owners above. Otherwise those stay, empty and unlisted, until it is resumed.

That event trusts a reservation, and the directory hears of a deletion or a move only a moment later. So a restore now confirms the names of the contexts that it has loaded before it lists them, and no longer afterwards. This was found by reading.

`nor_if_that_happens_after_its_last_look_at_the_name` was expected to fail, and passes with the same demands. `no_name_is_still_reserved_when_its_context_is_listed` checks the new order.
`an_owner_is_created_together_with_its_unique_name_or_not_at_all`, in `crates/runtime/tests/api/restores.rs`, also runs the event with the root, the bucket and the owner on different shards.

The event may span shards, and takes the place of the one that confirmed that name. Nothing new is stored. A node of an earlier build rejects the step, so such a restore stops there, and is resumed after the rollout.

## A fifth opinion, and names that were lost
Keep c76ca62a and 26f455f0. By reading, the step `create` is undone as a whole, only an operator can ask for it, no call reaches `loom.create_owner`, and no schema has changed. No older test became looser.
Two more cases failed, each in a new test of `subtrees.rs`, and are mended.

- **A resumed restore confirmed a name that only another had reserved,** if the owner had been deleted just before. The name was then listed with neither a context nor a reservation. Since c76ca62a the other restore stopped there as `unsettled`,
  and nothing could free the name. The step `confirm` now leaves such a reservation alone. The test is `none_confirms_a_name_that_only_another_has_reserved`.
- **`--resume` loaded a context whose unique name had gone to another.** This is older than those commits. An owner can create the root of a subtree that is loaded but not listed, and then delete it, which frees the names within it.
  A restore that is resumed at the stage `loading` now reserves those names again first, and stops if one is taken. The test is `one_that_is_loaded_again_after_a_deletion_takes_its_names_again`.

This costs one event for each unique name when a restore is resumed at that stage. Nothing new is stored.
A command that is still loading does not notice such a deletion. Such a deletion [can no longer happen](events-during-a-restore.md).

## Records that are split between parts
A garbled record of over 64 KiB was still found only by the import (restore-3), since the vetting stores nothing and so never had it whole. But only a record's key, its first bytes and its length decide whether it can be read.
The vetting now hands the command the first 128 bytes and the length of a value that a part leaves unfinished, gets them back with the next part, and at the last reads them as the import will. It refuses split floors, which no backup has.

`a_garbled_retry_record_that_is_split_between_parts_is_found_before_anything_is_written` was expected to fail, and passes. `a_long_retry_record_that_lacks_a_stretch_is_found_though_it_is_sound_with_all` is new.

It changes `unfinished` and `continued` of `loom.restore.vet`, so a backup with a long value needs a command and nodes that both have this change. Backups are as they were.

**A second opinion found that this could refuse a sound backup.** A context has a part for each of its pages, so one chunk may have the end of a long value and then a page of records. The vetting took the first cell of each such part for the rest of the
long value, and read it with that one's first bytes. An unfinished value now goes on only in its context's next part. `a_sound_record_is_not_taken_for_the_rest_of_a_long_value_that_has_ended` failed before.
By reading, the header of a record has under 80 bytes in every layout, and no release has split floors. The change is kept.

## A review of the last two mends
By reading, both hold. The vetting gives an unfinished value to the next part of its context and to no other. A restore that is resumed at `loading` has confirmed no name yet, so reserving again changes nothing for a name that it still holds,
and it keeps its id, so `confirm` still ends its own reservations.
