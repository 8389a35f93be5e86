# names-2: a deleted context's unique name stays taken for a while

2027-01-10 · timers, follow-ups, tasks and names · current

**Who found it.** It follows from [the design](../decisions/identity.md#unique-names), and was a known issue.

**How it shows.** A tenant's deletion is answered while follow-ups are held back. `create_unique` with its name then finds that taken. In the same way, `loom.find` lacks a findable context until its follow-up has arrived.

**Cause.** The directory hears of deletions, creations and changes of owner by follow-ups.

**Fix.** [A claim that finds no holder now waits](../decisions/a-name-is-taken-only-by-a-holder.md). At first nothing was built, since each of these ways breaks a stronger promise.

| option | verdict |
| --- | --- |
| Tell the directory within the deleting event | An event reaches only what its context owns, and only the root owns the directory. Every deletion would also wait for the directory's machine, so a failure would not stay local. |
| Let a claim look whether the holder still exists | The entry may name a path that the holder has left. Once that has forgotten its forwarding address, a holder that lives looks just like one that was deleted, and the name gets two. A late change of the old holder's would also [misdirect the new one's letters](names-1-a-late-round-trip.md). |
| Let a claim wait for changes that are under way | The directory can't know of any without asking every shard. |

**Tests.** `a_name_is_free_as_soon_as_its_deletion_has_been_answered` in the simulator.

**Cost.** None.
