# cluster-10: every deleted `Apart` context stayed in two shards' maps for good

2027-01-02 · nodes, moves and balancing · replaced in part by [A rescue in place of a salvage](../decisions/rescue.md) and [More accidents of production](../decisions/more-accidents.md)

**How it showed.** After 8,000 contexts of an `Apart` kind had been created and deleted, the maps still held 6,371 of them (`cluster_memory_dead_contexts`). Memory and idle CPU rose in a straight line.

**Cause.** A shard owns addresses, whether or not a context is there. Only a move back to the owner's shard removes an entry, the balancer never made one for an `Apart` kind, and even that left an entry at its source.

**Fix.**
- With each sample, the engine says which of the shard's placed addresses have no context (`engine/src/state/vacancies.rs`). It remembers those that have one, so a cold page is read once in a term. The
  balancer moves the others to their owners' shards, unless they are still called or a rule names them. That is an ordinary move, so retry records go along, and a wrong hint costs only the move.
- The target of such a move then tells the source which of its own roots the address has become part of (`Absorbed`). The source replaces its entry with one for that root, which all the siblings share.

Simply to drop the source's entry would not do. A third shard's stale entry may lead there, and the way on from the root may lead through that third shard, in a circle. A first version also dropped an entry that had others
beneath it, and a random model of the maps found such a circle in 2 of 24,000 runs. With those kept, it found none in 48,000.

**Tests.** `vacancies::deleted_contexts_give_their_places_up_…` in the simulator's scripts, and `redirects_lead_to_the_owner_however_late_entries_are_absorbed` in `engine/src/state/map.rs`.

**Cost.** One more move for each deleted context. A new message and a new reason for a move, within peer protocol 7. A lane that still has a route to the old place of a context that has been created again waits for that
shard's election if it is silent, since its map no longer has the entry by which to pass it.

**What remains.** Only the last holder's entry goes. One stays at each earlier holder of a context that moved more than once or had parts elsewhere, where `Absorbed` is lost in a failover, and for a deleted owner at the shards that had its `Apart` children. The first of these has [since been mended](#earlier-holders).

**A second opinion.** The random model of salvages was given `Absorbed` too, and found a circle of redirects that never ends. The target is salvaged, and forgets the root into which it took the address. It learns the way on from the
entries that its survey shows. A late `Absorbed` then points the source at that forgotten root. So a shard now absorbs no entry that a survey may have seen: none from before the last survey, or from an earlier term. That leaves
one more entry where the source fails over just after such a move. Test: `that_also_holds_if_entries_are_absorbed_before_or_after_a_salvage`. No path ever had two owners.

**A further way.** An entry also stays if the context itself moved once, but its owner had moved before. In one such run the holder gave the address back to the owner's former shard, which passed it on, and so the holder became an earlier one.

## Earlier holders

**Fix.** A shard remembers, beside an entry, which shards have given it that subtree, and with which epoch. When the entry goes, it passes `Absorbed` on to each, and names the entry which that one made then. The receiver's rules are as before:
it absorbs only that very entry, and only if it is newer than its last survey. One rule is wider. An entry for the root of the siblings may now be newer than the absorbed one, if it is the same as the message's.

**Tests.** `an_address_that_returns_from_a_second_shard_leaves_no_entry`, and the scripts `a_deleted_context_whose_owner_had_moved_is_in_no_map` and `a_deleted_context_that_had_moved_several_times_is_in_no_map`, were expected to fail, and pass. Both random models now pass the message on too.
A copy of each was run with 100,000 seeds, and found no circle. In two of the seeds without salvages, a random walk took over 200 redirects though a way existed. So did one without this change.
The original reproduction was not run again.

`a_deleted_context_that_had_moved_several_times_is_in_no_map` could not have passed. The balancer leaves alone for ten minutes what an operator has moved, and the script waited five, so the address never returned. It now waits those ten out before the deletion,
and still allows five after it. Without the fix it then finds one entry left, as does the script with the owner.

**Cost.** One message for each earlier holder, and a little memory for each entry. No message has changed, and nothing new is stored.

**Considered and not done.** A shard could absorb any entry that is older than the last move, which would also cover the holes of a subtree. The models pass that too, but their epochs come from one clock. Real ones don't,
so only an entry that a shard has made itself is known to be later than its survey.

**What remains.** An entry stays if its shard has changed leader since it made it, and then so do those of the holders before it. One also stays for a context that went back to its owner's shard while it lived, or that had parts elsewhere.
The script `a_deleted_context_whose_earlier_holder_has_restarted_is_in_no_map` is expected to fail.

## A second opinion

A separate model was built around the real `Map`, `true_map` and `Routes`. It has a clock for each shard, moves that arrive late, messages that are late or repeated, restarts that undo an absorption after
it was passed on, and salvages. It decides exactly whether the redirects lead from each shard to the owner. In 60,000 seeds without salvages and 15,000 with them, no path had two owners or none, and the maps had no circle.

**A lane could go round in a circle all the same,** in 2 of 30,000 seeds, both before and after the word was passed on. It has a stale route to a former holder of the owner, which sends it to a former holder of the address. That one
has absorbed its entry, and names the root of the siblings with the root's own epoch, which is old. So the lane kept the stale route, and took it again for ever. A gateway gets out by fetching a map, but events across shards and
follow-ups fetch none. Now a lane that is turned back drops all its routes between the wrong one and the hint, whatever their epochs. That can cost a hop. The figures above are with this mend, and the longest walk took 66 redirects.
The test is `a_lane_with_a_stale_route_to_the_owner_of_an_absorbed_address_finds_that`. A copy of it was seen to fail against the old `Routes`. The circle was not shown on a cluster.

The runs with salvages assume that no `Relocated` outlives a salvage and its survey, and that no epoch is used twice. Without these the model finds circles and second owners, also if nothing is ever absorbed. By reading, the first would take a message from a replica that is since lost, which stays unread through an operator's salvage and two rounds of its survey,
while its receiver answers those rounds. No run has tried either on a cluster. The first has [since been guarded against](#word-of-a-move-that-a-salvage-has-undone).

**The changed script.** `a_deleted_context_that_had_moved_several_times_is_in_no_map` was wrong, since it did not outlast the balancer's hold, and its demand is the same. But it no longer deleted the context within the hold.
`a_context_that_was_deleted_while_the_balancer_still_left_it_alone_is_in_no_map` does.

`cluster_memory_dead_contexts` was run before the mend of the lanes, and found no entry left of 8,000.

## Word of a move that a salvage has undone
**How it showed.** In that model, and then in two tests of the maps. Both shards of a move are salvaged and forget it, and the target's `Relocated` reaches the shard of the subtree's owner only after their surveys. That shard's entry then names the target,
which has none, so calls go round in a circle. If the owner later moves to the target, the entry goes along as a hole, and the target owns the subtree too.

**Fix.** A leader takes no `Relocated` into its map from a shard that has surveyed it. An epoch could not decide that, since the clocks that were lost may have been ahead of all others.
And a hole that names the target of a move, which has no entry there, is now stored as naming the source. The source owned the hole's parent, so the target can't have owned the hole without an entry.
`shorten` never changes what its shard owns, and a move now gives only what its source gave up. So no `Relocated`, however late, can make a second owner.

**Tests.** `late_word_of_a_move_that_a_salvage_has_undone_leads_nobody_astray` and `nor_does_it_make_a_second_owner_if_it_comes_to_a_leader_that_saw_no_survey`, in `survey.rs`. Without the fix one found a circle, and the other two owners.
Neither was shown on a cluster.

**Cost.** Until its term ends, such a leader does not shorten its entries for what moves to a salvaged shard, which can cost a hop. Nothing new is stored or sent.

**What remains.** The circle is still possible if the message also outlives the receiving shard's leader, and reaches one of a later term. To rule that out, the salvage would have to be stored at every shard.

### A second opinion on that
The circle is relocated-1, and `nor_does_it_then_make_a_circle` is expected to fail. It was not mended. The message has no term or era, and a new leader knows of no survey, so it looks just like a true one. A mend would change what is sent
or stored, and a leader that ignored every `Relocated` would keep its calls going by earlier holders, which may be down. By reading, a lane drops a message for a shard that it does not host, so the message must wait in a link or a queue for all that time.

By reading, a `Relocated` that a surveying shard has held back meets the guard when it is let in, and a shard that truly owns a hole has an entry for it, so no sound move is changed.
The tests of the maps and surveys passed, and so did the scripts with salvages. The fix was not taken out again.

The mend of the lanes was read once more, and no fault was found. It only forgets guesses, and only when a wrong one goes with them. Nothing new was run against it.
