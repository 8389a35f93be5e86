# cluster-4: a salvage across a move left a context with two owners, or with none

2027-01-02 · salvage and lost nodes · replaced by [A rescue in place of a salvage](../decisions/rescue.md)

## How it showed
After the salvage of a move's source, ten deposits of 1 at ten nodes "returned [8, 8, 9, 9, 10, 10, 11, 11, 12, 12]; 2 shards own it" (`cluster_salvage_two_owners`).
After that of its target, calls went round in a circle and got "no outcome" on a cluster that was ready (`cluster_salvage_no_owner`).

## Cause
A shard owns a path because its own log says so. A salvage gives up the end of that log, and with it any moves.

## Fix
A salvage begins a new *era* of terms. A leader whose era is later than the one in the shard's page runs nothing until it has *surveyed* the maps of all other shards
(`migration/survey.rs`). It then owns exactly what none of them owns, and writes its new map, its corrected counts and the era in one batch.

- **One instant.** The others go on moving subtrees between themselves, and maps from different moments could show a subtree with no owner. So a shard answers only after a commit, and only while
  no sealed move is arriving; and the survey goes on until two rounds agree. The others start no move for a second, so that two do. Nothing but liveness rests on that second.
- **Several salvaged shards** take turns by their ids. Each treats the earlier ones' maps as final. Of several stale claims, the latest wins.
- **What was given away** is left to the sweep. **What was forgotten** is taken over empty, after any half-copied pages have been erased, and the log names each such subtree. Its owner still lists it, as after any
  event that a salvage leaves half done.
- **Redirects.** The new map names the owner of everything for which any map sends a call here.
- The shard's clock passes those of all others, so it does not use the stamps again that they have heard of.

The proposal was to let the highest epoch win for each prefix. That does not do: a subtree that comes back to its owner's shard loses its entry, and a move's entry does not tell of its holes.

## Test
- `salvaged_moves::a_source_that_forgets_a_move_does_not_own_the_subtree_again` and `a_target_that_forgets_a_move_owns_the_subtree_all_the_same`. Both fail without the survey.
- `whatever_moves_any_shards_forget_each_path_has_one_owner_and_can_be_reached` rewinds random maps, and goes on moving afterwards. It passed 200,000 seeds, and CI runs 5,000.

Afterwards the deposits "returned [8, 9, … 17]; 1 shards own it", and the forgotten bank answers `no_such_context`.

## Attempts that failed
The random test broke two ways of dating the new entries. With the owner's own epoch, a stale entry passed for newer, and redirects formed a circle (seed 945). With the highest epoch that any map had for
that prefix, a tie kept a stale entry, and a later move gave the subtree a second owner (seed 3526). The entries now have the number of the survey's last round. That is above every
clock of the round before, and each shard's clock passes it when it answers.

## Cost
- **Availability.** A salvaged shard serves only once every other shard has a leader, since any of them may own what it has forgotten. `loom waits` names the one that is awaited. No move starts anywhere for about a second.
- **Format.** One more cell in the shard's page, only after a salvage, and two more messages (version 7 of the peer protocol).

## A second opinion
`after_a_salvage_amid_moves_events_and_crashes_each_context_has_one_owner` salvages clusters of 5 to 8 nodes, often several shards at once, amid moves, events across shards, timers and follow-ups, and crashes nodes
meanwhile. It also has the owner delete each lost context and create it again, which works. It has no tasks, and does not judge the counts of dead letters.

- **Broke, and mended: a lost subtree came back from an old copy.** In 6 seeds of 297 an account of retry records went wrong. The survey erased what an earlier stay or a failed move had left, and took the subtree over before that had
  committed. A call that was waiting then loaded the old pages, and the leader served a state that its log did not have. The survey now waits for that commit.
  `a_call_that_waits_for_the_survey_does_not_find_the_old_copy_of_a_forgotten_subtree` fails without that. Those six seeds then passed, and so did 600 runs of the test as it now is. CI runs two.
- **Broke, and mended since: a shard that had lost all its disks held up every salvaged shard for good.** `salvage` did nothing for such a shard, so it never answered a survey. Without the survey the others served again.
  `a_shard_that_has_lost_every_disk_does_not_keep_other_salvaged_shards_from_serving` showed it. To skip that shard would be unsafe, since its disks may be put back. It can
  [now be salvaged](salvage-of-a-shard-with-nothing-left.md), and the test passes.
- **By reading, and [mended since](#descendants-that-survive):** a descendant of a lost context that lives on another shard survives, but its owner no longer lists it. Deleting the owner left it, and creating it again found its old state.
- The simulator's `succession` check excused any new era. It now excuses one only at a shard that an operator has asked to have salvaged.

## Descendants that survive
**How it showed.** A branch's shard went on empty, while its owner and its child lived on two others. The owner deleted the branch, and the child still answered.

**Cause.** A deletion follows each context's list of children, and the salvage had given up that list.

**Fix.** When a deletion reaches a context that is listed but missing, it goes on to each subtree beneath it that the shard's map places elsewhere (`delete_survivors`). The survey has put all of those in the map.

**Test.** `salvaged_moves::deleting_a_lost_context_deletes_its_descendants_on_other_shards` failed before the fix. It also creates both again, and finds them new.

**Cost.** One more look at a resident cell for each context that is deleted. No format or message has changed.

**What remains.** An owner that is *not* missing can have forgotten a child too, as `/` has when its shard goes on empty. That child goes on answering, and creating it again finds its old state. This is an event
that the salvage has left half done, as `docs/operator-api.md` warns. Having the creation delete whatever it finds was considered, and is worse: after the loss of the root's shard, opening the regions again would
delete the whole surviving world, and making a part of the directory again would free names that are in use. To refuse the creation would leave the name unusable for good, since nothing lists the child to delete it.
Loom can't know whether the survivor is wanted, so it keeps the confirmed state.

## A second opinion on the survivors
Three things broke, and are mended. Each test was seen to fail without its mend. No format or message has changed.

- **An ordinary deletion could take a context for lost.** The look at its cell took no lock, so it missed a creation that had committed but was not yet resolved on that shard. The deletion then waited for
  each shard where the map still placed a former descendant. Nothing wrong was deleted, since the run that counts has the lock. A context that seems missing is now read under a lock first.
  The test is `a_context_whose_creation_is_still_on_its_way_is_not_taken_for_lost`.
- **The survivors were called one after another.** By reading, a lost context with more than `CALLS_IN_SEQUENCE` of them could then never be deleted. `the_survivors_of_a_lost_context_are_deleted_at_once` shows that they no longer are.
- **A lost context whose type can own findable ones could not be deleted at all,** nor could any of its owners, if it was on another shard than its direct owner. The search for names beneath it rejected the event with `no_such_context`.
  That is older than this fix. The search now finds nothing there, as it always did on one shard. The test is `owners_of_names::an_owner_of_names_that_a_salvage_has_lost_can_be_deleted`.

Seeds 0 to 149 of `after_a_salvage_amid_moves_events_and_crashes_each_context_has_one_owner` passed, before these mends and after them.

By reading, nothing that must live is deleted: every call goes to a path beneath the context that is being deleted, and a stale entry leads only to an empty address. A survivor's own deletion goes on to deeper holes, and takes its timers and counts like any other.
No open context lists one that a restore has yet to load. A dry run does not see its own creation, so it may call the holes in vain, but it changes nothing.

**What remains** is the expected failure `a_child_that_its_owner_has_forgotten_is_new_when_it_is_created_again`. The argument above holds for it, since neither deleting nor refusing is safe.

## A survivor that has come to the lost context's shard
**How it showed.** It outlived the deletion of its lost owner. **Cause.** The move had removed its entry from the map.

**Fix.** Once the locked read has found the context missing, `Scope::survivors` also scans the keys of the committed pages beneath it. The deletion goes on to the outermost of the contexts that exist there and of the holes, each once.

**Test.** `deleting_a_lost_context_deletes_a_descendant_that_has_since_come_to_its_shard` was an expected failure, and now passes.

**Cost.** The deletion of a lost context lists all of that shard's keys beneath it in one turn. So may a dry run that deletes what its own event has created. Nothing changes for a context that exists.

## The names of survivors
**How it showed.** A survivor was deleted with its lost owner, and its unique name stayed taken. **Cause.** The search for names followed only the lists of children.

**Fix.** The search is told whether it is for a deletion. If so, it also goes from a lost context towards each of its `survivors`, which are those that the deletion reaches. An address that no owner lists
counts only if a context exists there, since a stale entry of the map may lead to one whose name another has taken. A change of owner searches as it did.

**Test.** `owners_of_names::deleting_an_owner_that_a_salvage_has_lost_frees_the_names_beneath_it` was an expected failure, and now passes. `deleting_a_lost_owner_leaves_alone_the_name_of_a_former_descendant` covers the stale entry.

**Cost.** `^loom.within` has an argument, since only its caller knows the purpose. So the peer protocol is 13, and nodes of protocol 11 can't share a cluster with these. Nothing that is stored has changed.

**What remains.** The name of a descendant that was itself lost stays taken, since only the directory still knows of it. `it_also_frees_the_names_of_descendants_that_were_lost_with_it` is expected to fail.
No fix was tried. One would have to search all 256 buckets for paths beneath the lost context, and tell their counts from those that a change on its way will take off.

### A second opinion on those two
They were read by a model that had not written them, and the scripts with salvages and names were run. No new attack was tried. The search for names and the deletion start from the same `survivors`, and both stop
at a context that exists, so no name is freed whose holder the deletion misses. The scan reads only committed pages, which is enough: a move's copy commits before its target owns it, and whatever was created since is listed.
