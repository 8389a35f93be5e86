# A name is taken only by a holder

2027-01-10 · timers, follow-ups, tasks and names · current

**Problem.** The directory of names hears of a deletion by a follow-up. Until then `create_unique` said that the name was taken, which was a final answer from an index that may be behind.

[The first look](../bugs/d23c3c46-names-2-a-name-outlasts-its-deletion.md) rejected a search for the holder, because a search that finds none does not prove a deletion, and so can't free the name. That is true. The wrong step was to take freeing for the only use of it.

**Choice.** A claim that finds an entry searches for the holder, as `cx.named` does, with the event's own locks.

| the search finds | the event |
| --- | --- |
| the context | is told that the name is taken, which is true at its stamp |
| a restore's reservation, or a context that it has yet to open | the same, since that may last until an operator acts. The first version waited for a closed context, as `cx.named` does, and two scripts of unfinished restores hung. |
| an address that this very event has emptied | the same, since it would wait for its own follow-ups for ever |
| nothing | gets `unavailable`, or is postponed, and runs again |

Only the directory ever frees a name, as before, so no name can get two holders. The third row needs nothing new: a shard already knows which of its addresses an event has vacated, across its calls.

**Cost.** A free name costs nothing more. A taken one costs a read at the holder's shard, and waits while that is down. A call that waits holds up its session's later calls, and is rejected with `handler_failed` after half a retry window, as one that waits for a rollout is.

**What stays.** `loom.find` of a context whose name is not unique is a hint that may be behind. No event can use it.

**Tests.** `a_name_is_free_as_soon_as_its_deletion_has_been_answered` in the simulator. The random test in `late_changes` now fails if a name that nobody has is called taken, which it did at its first seed before.
