# A context is its identity, not its path

2027-01-09 · timers, follow-ups, tasks and names · current

## The problem
Ten bugs had one cause. Retirements, reports, follow-ups, dead letters, results and visits named a context by its path, and so reached a *namesake*: another context that had come to that path.
Each feature asked `exists` and `moved_to` in its own way. There were also two ids, of which one came into being only at the first change of owner.

## The design
Every context has an id from its creation. All that outlasts an event carries an `Addressee`, and `Receiver::of` alone resolves it: here, moved there, or unknown.
For a new context the id is the identity that mirrors see. An older one keeps the id of its journey, since stored redirects name that, and one without any is known by a hash of its first path.

Loom's own work knows the id when it is made. A handler's `send` does not: an `Address` is text, and the receiver may be on a shard that is down.

## Whom a follow-up is for

| option | verdict |
| --- | --- |
| Read the receiver's id in the sending event. | Exact, but each `send` becomes an event across shards, and fails with the receiver's node. Follow-ups exist to avoid that. |
| An optional id in `Address`. | Addresses come from clients and from state as text, so almost none would have one. |
| Compare stamps. | Those of two shards don't follow real time. A follow-up that is sent after the namesake's creation was answered could go to the old context, which is worse than the bug. |
| Compare the events' own times. | An event may wait for a lock, see the namesake, and send with a time from before it came. |
| Compare the moments of the two steps. | Chosen. |

A *postmark* is such a moment. Two of one event compare by their places in it, two of one shard by its clock, and any others by the cluster's time: the latest that it may have been for the sending, and the earliest for the change.
In doubt the follow-up goes to the newcomer, as it did before. To reject it would break the common pattern of creating a context and then sending to it.

No exact rule exists across shards. While the two shards are cut off from each other, "send, then replace" and "replace, then send" leave both in the same states, and both must commit.

Places are numbered like the sections of a book, so that none depends on an answer that has not come. A remembered answer that has stored a place is not used for the same call at another place.
A standalone world's time stands still, so its shards share one clock, and a test gives the same answers in every placement.

Only an address that is used again records a *succession*. The newest stays as long as its context, so a follow-up of any age is rejected and not misdelivered.
After a deletion the boundary is the deletion, so "have the owner create it, and send to it" works for a used name as for a fresh one.
A record at each deletion was rejected, since a deletion must need no room. One at each creation would have the sweep rewrite every page.

## In the simulator
Only the caravan had namesakes, and its check let a letter reach any rider who had ever had its address. In the new *inn* all lodgers have one name, and each address is refilled in the event that empties it.
Letters, reports, retried timers and results carry serial numbers. Scripts hold letters, visits and mirrors at the worst moments. The other workloads are as they were, so that their seeds keep their meaning.

## What went wrong on the way
A queue can now hold follow-ups for several contexts. One for the newcomer was turned back behind one that was redirected, and the queue stood still until its timeout, which never comes in a standalone world. It now starts over at once.

At first only the moments of the two steps counted. The record of real clients then showed, in 3 of 14 runs on a starved machine, a follow-up that missed its receiver. In the one that was kept, an event had sent from another shard, stayed open while the address changed hands,
and been stamped after that. Its follow-up went to the former context, though the event could have seen the newcomer. A postmark now also says when its event committed, and the stamps decide if the change fell in between.
The opposite overlap is not left to the stamps: a newcomer whose event has been answered, but not yet resolved at its shard, must get what is sent next.
