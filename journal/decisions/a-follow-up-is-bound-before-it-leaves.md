# A follow-up is bound before it leaves

2027-01-10 · timers, follow-ups, tasks and names · current

## The problem
A handler's `send` names an address. [A postmark](a-context-is-its-identity.md) said afterwards which of that address's contexts was meant, from dates that every path had to write and keep rightly.
Three series of patches had each left a remainder. Models then found six more ways to a namesake or a false rejection, and three known ones were listed as limits.

## The rule
A follow-up runs only at the context to which it was bound, by identity. What can't be proved is rejected. No wall clock and nothing that expires chooses a receiver.
[The internals](../../docs/internals/transactions.md#whom-a-follow-up-is-for) say how.

Reading the id had been turned down before, since each `send` would have become an event across shards. But no handler ever sees the id. So the event need not lock its receiver or run again. It only must not *show* before the id is known.

## Options
| option | verdict |
| --- | --- |
| Date the sending by readings of the receiver's shard. | It still works out the receiver afterwards, and leaves the expired forwarding address, the restore and the names. Not built. |
| Ask first, and run the event with the answer. | The address can change hands in between, and the event then sees the newcomer and pays the former. Not built. |
| Hold only the sending event's reply. | A later event reads its writes, is answered, and its client replaces the receiver. Not built. |
| Hold the whole batch. | The resolution of an earlier event in that batch would be held, and the question would wait for that event's lock. So the hold begins at the sending event's first message. |
| Hold nothing, and reject in doubt. | "Replace it, get the reply, send to it" would be rejected with no fault. It was to be built only if the hold cost the main job, and the game sends no follow-up to an address. |
| Cache ids. | The same sequence would pay the former context, and a lease needs clocks. |
| Ask beside the commit, and hold all that follows. | Built. |

## When no answer comes
To wait for ever would let one failed machine stop healthy ones. To reject every unbound follow-up would refuse those to contexts that have never had a namesake, at each failover. So something must prove that an address has not changed hands, also after it has forgotten.

| option | verdict |
| --- | --- |
| Trust an address that remembers one context only. | A context that was deleted and forgotten during a cut makes its namesake look like the only one. |
| The same, and reject if the sending's date is a window older than the context. | That is a wall clock again. |
| Compare logical clocks. | A higher reading does not prove a later moment, since clocks also rise with time. |
| Rounds: forget only once every shard has said that it has nothing open. | It is sound, but needs a proof that every path had an owner among the answers. One shard that is down keeps all others from forgetting, and an address stays in doubt for as long as it remembers. |
| Eras: the root gives out a number after a change, and a sender notes the latest that it knows. | Built. It needs no answer from every shard, and a doubt ends half a minute after the change. |

An era is safe however late it is, since an old one only proves less. The one subtle part is the shard's era for forgotten addresses. Each context that comes later is taken for as new as that, so it must be one that every sender knows. An era is therefore used for it only a quarter of a retry window after it began.

## What was found while building
- Only a lock that brings *another* context makes a question wait. A change of owner leaves the address standing for the same one, and that is the common case.
- If that lock is of an event which the asker coordinates and has not decided earlier, the question does not wait, since that event's resolution is held.
- Nor may it wait for one that the asker has decided earlier: [such holds formed a chain](../bugs/b59f42ed-bond-1-a-chain-of-holds.md).
- An event that changes an address's hands and sends to it is answered from its own intents, by places. No list of changes has to travel.
- A resolution that carries ids leaves one commit after the answers. Without that, a deposed leader could bind after its successor had shown the event.
- A shard that counted as silent for only a second would hold replies for a tenth of a long outage. So it stays silent until it answers a probe in time.
- `features_soak_in_place` lost 200 coins to dead letters on a starved machine, with no fault. The receiver's shard was too busy to answer in time, and a restore in place had put all its addresses in doubt. So the mark of a deletion now keeps the id, and is taken back if that context is restored. A restore's own era counts only against follow-ups from backups.
- The caravan's seeds failed at first: its riders have namesakes, and its judge knew no rejection in doubt.

## What it costs
The game sends no follow-up to an address, so none of its replies is held. It was not timed.

| an event of the inn that sends one follow-up, in the simulator | typical | slowest 1% |
| --- | --- | --- |
| to its own shard, where nothing is held | 5.7 ms | 11.6 ms |
| to another shard | 8.0 ms | 20.0 ms |

Each row is of 200 events on seven nodes. Before, both sorts took one commit. The earlier release itself was not timed.

- An event that sends to another shard, and those behind it on its shard, are answered when that shard has committed and answered. The follow-up is logged twice, and leaves one commit later. A participant that has sent one keeps its locks for a commit longer.
- When a shard falls silent, each shard that sends there holds its replies once, for 100 ms or six commits.
- A hold also runs out if a third shard's event is replacing the receiver and needs the sender's shard, or if two shards each replace the other's receiver. The follow-up is then rejected. That takes a true race.
- Each shard asks the root's every 30 s, or more often with a short retry window, and logs the era if it has changed.
- A deletion and an expired forwarding address each write a small cell, and so does an arrival on a shard that has forgotten any address.

## What is left
- Postmarks, successions and arrivals still resolve the follow-ups of formats 9 and 10, and successions are still dated for those. To delete that code, an old follow-up must be rejected wherever its address has a succession within a window of its date. `Succession` must stay for its places, by which an event's own changes are read.
- An unbound follow-up from a backup is kept from a later context by an era that only the shards which loaded a part have, and those to which they move anything. A vacant address that was pinned elsewhere before the restore lacks it.
- A rescue applies decided intents without marking their addresses.
