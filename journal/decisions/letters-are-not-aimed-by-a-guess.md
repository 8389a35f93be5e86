# A dead letter is not aimed by a guess

2027-01-10 · timers, follow-ups, tasks and names · current

## The problem
A handler's `send` knows an address, and [a postmark](a-context-is-its-identity.md) says which of its contexts is meant. That needs the address to remember its contexts, which it does for about a retry window. A dead letter never expires, and a backup has no trace of deleted contexts.
Each patch had improved the guess for a forgotten address, and had left a narrower hole: [a restore](../bugs/e50d84f8-seal-1-a-restored-letter-pays-a-namesake.md), [a longer window](../bugs/e50d84f8-seal-2-a-longer-window-pays-a-namesake.md), [an earlier release](../bugs/6e0c0c2c-keeper-2-an-old-letter-pays-a-namesake.md), and a letter that reached the second context at an unused address. In each, a namesake got 7 coins on real nodes.

Restores in place had two more holes of the same kind. A retry took the restore's mark off a letter, so one payment of 7 coins brought 14. And a letter whose sending had been undone could be retried, as the refusal's own text advised, which turned 10 coins into 17.

## Letters that have never met their receiver

| option | verdict |
| --- | --- |
| Keep a record of every deleted context. | Exact, but a deletion must need no room, and an erased name must leave the disks. |
| Refuse the retry, and have a flag mean "whoever is there". | Safe by default, but every letter that a restore holds needs the flag. An operator who types it by habit would pay namesakes that the address could have turned away. |
| **Refuse the retry, and have the flag waive only what the address has forgotten.** | Chosen. With `--to-occupant`, a letter still goes after a receiver that has changed owner, and is still rejected behind a known deletion. Only `--to` overrides those. |

The rule looks at what the letter knows, and not at how it came about: it needs a context's id, unless it is for the root, a name or a feed. That found one more hole. `--to` had aimed a letter at "whoever", for good. If nobody was there, the next plain retry paid anybody who had come since. An operator's word now holds for one retry, and has a date.

## Follow-ups in a backup
A restored follow-up skipped the test for a forgotten receiver, since it looks old to every context. So a namesake that came just after the restore got it.

| option | verdict |
| --- | --- |
| Each shard notes the time of the restore, and newcomers turn away all that was sent before. | Moves would have to carry that time, in a stored record. In place, it would also reject other subtrees' follow-ups whose events were open at that moment. |
| Look up the receivers' ids while loading. | The command would have to join all follow-ups with all addresses, on other shards. |
| **The follow-up notes when it was restored, and is for no context that has come since.** | Chosen. A restore only makes its shards note each arrival, as shards do that have ever forgotten an address. |

That alone failed with a second backup, which left the arrival out. The same gap let a follow-up through to a namesake that had come long before the *first* backup, as after a long outage and a rescue. Backups now have each address's latest arrival, in about 15 bytes. A backup of an earlier release lacks it, so [the worst is assumed](../runs/2027-01-10-second-reading-of-letters-types-and-callers.md) of its old follow-ups.

## Work of an earlier release
It has no postmark, and that release recorded no successions. If the address still knows of two contexts from that time, by a forwarding address or a deletion, the work is now for neither: its sender takes it back, or it becomes a dead letter.
If the address knows of only one, the work goes there, which is what that release promised. Draining all old work at the upgrade would need a barrier across all shards.

## The mark of a restore stays on
`--even-if-applied` used to move the mark into a second field, for the way back. That field was not encoded in a rejection that followed its sender, so such a rejection could be handled twice. This had only been read, and a test now showed it. Deleting the field ended both bugs. The price is one retry for each hop of a chain of follow-ups.

A letter that the backup lacks is marked *undone*, and can only be discarded. The first version compared its number with the backup's stamp. That misses the letters of a subtree that returns from a cluster whose clock is ahead, which had no mark at all. A later backup that has the letter takes the mark back to a doubt.

## An address that changes hands across shards
The claim was that no rule can be exact. It was attacked in four ways, and stands.

| attack | why it fails |
| --- | --- |
| The changing event waits out the clocks' error, as in Spanner. | That is exact only with a true bound on the error, and Loom has none. It would move the limit to the assumed bound, and every event that reuses an address would wait that long with its locks. |
| Reject a follow-up unless one shard has provably heard of the other's step. | It never misdelivers. But "create, get the answer, send" from another shard would be told `no_such_context` by a context that exists, and for as long as a cut lasts. |
| Let the stamps decide when the times are close. | Stamps of events that don't conflict need not follow real time, so this errs in the same window. |
| Ask the other shard before committing. | Exact, but a `send` would fail with its receiver's node, or a creation with any node. |

The guarantees now state the limit. They had named only one direction: if the sender's clock is behind, the *former* context can get what was sent after the change. A script checks both directions, with clocks 10, 40 and 200 ms apart. Two milliseconds beyond that difference, the right context gets the letter.

The product was not exact where it claimed to be, though. The new refusals shifted the simulator's runs, and seed 6200000017 then gave a letter to a namesake. One event had sent it and had replaced its receiver, on a sender's clock that was 300 ms fast. A second replacement came 100 ms later.
The search went from the newest succession back, and stopped at the first that the clocks put before the sending. So it never saw the one of the sender's own event. It now goes on for as long as an older one could be of that event or that shard.

The same seed then failed at a later letter, whose receiver another event had replaced. That lies within the limit, but the facts to do better were there: the sending event spanned shards, so a second clock had dated its decision. If that date and the stamps both put the event before the change, they now outweigh the sender's clock. Either alone would only move the error to another wrong clock.
