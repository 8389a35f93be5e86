# names-1: late news of a name's last holder can misdirect a follow-up to the next

2027-01-02 · timers, follow-ups, tasks and names · current

## How it showed
By reading, and then in the simulator. An account went to another region and back, and the directory of names heard of neither change yet. The root then deleted the region, which the directory did hear of, and a new account took
the name at the same address. When the first change came in, a letter by name was returned with `no_such_context`, though the new account existed. No letter was lost or applied twice.

`loom.find` then named only a path of the last holder. A client's `find` would have got from there to the new account only while that path's forwarding address lasted.

## Cause
An entry of the directory is [a count for each path](../decisions/finding-by-name.md), and a name is free when all counts are zero. The two changes of a round trip add up to nothing, so their absence could not be seen. One of them alone looks just like a change
of the new holder's, so the name's alias followed it, and the follow-up went after the old holder. The other change put that right.

That takes a deletion, or a later change, which overtakes an earlier change from the same path. There were three ways to it.

- An owner further up deleted or moved the context, and was another sender than its own owner.
- A parcel was attached elsewhere than `detach` was told. The new owner took the count off a path that was not its own, and the context came there later.
- A bucket that had not been created yet passed changes to the root and back, and later ones went straight in.

## Fix
All changes that take from one path's count now come from one sender, and so in order (`runtime/src/finding.rs`).

- The direct owner of each findable context sends its change, also when an owner further up deletes or moves it.
- `detach` lists a parcel under a path of its own, `/loom.parcel:N` followed by the address that it is bound for, and `attach` takes it from there. Aliases, `loom.find` and a restore's refusals use only that address.
- A bucket that is missing applies a change at once, and only asks the root to create it.

Follow a context from its creation to the earliest change that has not arrived. All its arrivals at that change's path up to then have been counted, and no departure from then on. So that path's count is above zero, and the name is still taken.

## Other lookups by name
`find` in all four clients and `loom find` go by `loom.find`, which reads the same entry, so they are mended with it. Clients have no other way to call by name. A dead letter that is retried asks the alias again, and a subtree's
restore takes a name only if it has no entry, so that it now waits for such changes too. For a kind that is findable but not unique the directory remains a hint that may be behind, as the guide says.

## Test
In the simulator's `names` scripts, `a_follow_up_reaches_a_names_next_holder_if_the_directory_hears_late_of_a_round_trip_of_the_last` was the expected failure, and `a_follow_up_reaches_a_names_next_holder_if_the_last_came_by_a_detour_to_where_it_was_said_to_go` is new.
Both now also check what `loom.find` says, and that the name is freed. Both failed before the fix, with a returned letter and a wrong path.

With the fix, all scripts and seeds passed, as did the tests of the runtime's API and of the command, and `upheaval`'s `identity` and `finding` on real nodes. No data directory of an earlier build was opened.

The missing bucket's detour stays within the root's shard, where a script can hold nothing back. So `no_change_is_overtaken_while_the_root_has_yet_to_create_its_bucket`, in the runtime's `late_changes` tests, postpones it.
It fails without that part of the fix, with a wrong path.

## Cost
- A change of owner sends two follow-ups for each findable context, and not one. They count against the event's limits, and the second against the new owner's pending follow-ups. Speed was not measured.
  Contexts that are not findable, such as Emberfall's, pay nothing.
- Deleting or moving a subtree makes one more call to each context in it that has findable ones beneath it, which is one more round trip wherever the way down changes shard.
- A name stays taken for as long as one of its last holder's changes is held up. A subtree's restore waits for such follow-ups at its addresses, as it does for any others.
- That call, `^loom.leave`, is new in version 11 of the peer protocol. Entries and pending changes have the form that they had, so older directories and backups are read as before. A change that an earlier build
  has left pending keeps its old sender, and can still be overtaken until it has arrived.

## Fixes that were weighed and not built

| fix | why not |
| --- | --- |
| Let a follow-up by name take any context of that name that it meets | It would be applied to a successor after its receiver's deletion, which breaks another promise. Nor does it help if the new holder is elsewhere. |
| Name the context's identity in each change, and ignore those of other holders | A restored context has the identity of the deleted one, and older changes have none. If one half of a round trip were ignored and the other not, the entry would be wrong for good. |

## A second opinion
The fix stays, with one mend. The deleter called each owner in the subtree itself, and each call to another shard goes through all that the deletion has done there. With 8,000 owners on one other shard, in memory,
a deletion took 4.6 s, and with 2,000 it took 0.3 s. The call is now passed down the tree, and the 8,000 take 0.8 s. `deleting_a_subtree_on_another_shard_takes_no_more_calls_for_more_owners_of_names` fails without that.

These were run as well, and found nothing.

- A new test moves, deletes and takes again a name that is three owners deep, in three layouts, while random senders are late. It guards the new senders, and passes before the fix too.
- Such a world was backed up and restored as a whole in 128 cases, with changes pending at addresses whose contexts had left or were deleted. That test was not kept.
- Before the mend, 150 of the realm's seeds and 300 of the harbor's and the guild's passed with `--backups`. Their random events move and delete no owner of a findable context.

These costs remain.

- One event moved 99,000 findable contexts with short paths before the fix. It now moves 90,000, and 99,000 are rejected with `EVENT_BYTES`.
- If the subtree's root is on another shard, and its owners on others again, each of their calls names all of the deletion's intents. With 2,000 owners on as many shards, a deletion took 1.2 s and not 0.5 s. With 8,000 it took 10 s.
- By reading, an owner of findable contexts that has `PENDING_FOLLOW_UPS` on their way can't be deleted or moved until some have arrived. Before, that was so for the deleter.

Data directories of f884216 and f931de4a [have since been opened](../runs/2027-01-02-promises.md#upgrades-of-real-directories), and their names were right. By reading, an earlier build's pending changes are applied once each, also those that are on their detour by the root.

## Names in an unfinished restore
**How it showed.** By reading, and then in the simulator. A subtree that a restore had listed but not yet woken was deleted, and its shard changed leader. Its names stayed taken until the restore was resumed.

**Cause.** Their changes are sent from the subtree's own addresses. A new leader passed over all follow-ups of an address that still slept, and one that had restored follow-ups was not even in the index of senders.

**Fix.** At such an address only the queues that have nothing but restored follow-ups sleep, as was so until a change of leader. A new follow-up always puts it in the index.
To wake a context when it is deleted would have missed an owner that stays, and whose child is deleted.

**Test.** `a_deletion_frees_the_names_in_an_unfinished_restore_though_their_shard_changes_leader`, in the `names` scripts, failed before the fix.
It is the first to send a restore's event to a simulated cluster. The check of a reply's stages did not note such calls, and now judges them like any other.

**Cost.** One more look for a cell when a follow-up joins others, and the decoding of a sleeping address's follow-ups when it is searched. Nothing new is stored or sent.

### A second opinion on that
By reading, every follow-up that a restore loads is marked as restored, also a whole world's, or else can't be read. So none wakes by itself when its sleeping sender moves or changes leader, and the waking puts the sender in the index again.
One that shares its queue with a new follow-up is still sent early, as before.

The changed check of stages is stricter than it was. A restore's call is an ordinary event, whose reply may have stages. The old check refused every such reply, and passed every one without stages however slow it was.
Other calls are judged as before. The `names` scripts passed. The fix was not taken out again.

The mend that passes the call down the tree was tried once more, and no fault was found. These tests ran in memory, in four layouts, and were not kept.

- In 600 random trees whose owners are findable too, one event made, moved and deleted up to five subtrees, an eighth of the events then failed, and half of the senders were late.
  No unique name got a second holder, all 74,954 letters by name arrived, and in the end the directory had exactly the paths of a model.
- A chain of owners that is nearly as deep as `PATH_BYTES` allows was moved and deleted, and the directory followed.

No node failed in these runs, and no older directory was opened.
