# Listing the contexts that `find` did not know

2027-01-08 · names · current

## The problem

`find` gave no path for a context that was made before its kind became findable, nor for one without a unique name in a restored
subtree. It was worse than a missing entry. An entry is a count for each path, and an unlisted context that left took one from a count
of zero. The next context at that path then brought it back to zero, and was denied too.

## Making it safe to list twice

A walk can't know whether a context is listed, or whether a follow-up that lists it is on its way.

| option | why not |
| --- | --- |
| A mark in each listed context | Contexts of earlier releases have none, a restore brings marks without entries, and deleting a child would need a call to read it. |
| The latest stamp for each path wins | It needs tombstones, and so a way to forget them. |
| Keep the sums, and let the walk raise a count to one | An arrival that comes afterwards leaves a path listed for ever, and a later one can still meet an old negative count. |
| Keep each count between zero and one | Chosen. It needs all changes to a path in order. Departures came from the direct owner already, and now arrivals do too. |

Unique names keep their sums: they have always been listed, and their entries decide who may have a name. A parcel's path keeps its sum too.

## The walk

The shard that owns `/` runs it, as events of the root. Each reads the children of up to 16 owners and writes their entries in the
same transaction. The stack of visits is in the root's state, and the last step marks each bucket, so `find` needs no other shard
to know whether it may answer.

- **A timer of the root** would have needed a hook to set it anyway, and would have shown among the application's.
- **Starting at the first `find`** can't be done, since a call that is refused commits nothing.
- It starts once no node that is up has the kind unlisted. From the first build that has it findable, every build lists it, so a
  deploy that is turned back needs no second walk.

A context that changes owner may pass the walk by. Its owners' follow-ups list it, but they may be slow, as when their shard has just
lost its leader. So the tree is walked twice. A context can still be missing for as long as those follow-ups take, if it passes by
both times and none of them has arrived. That is the delay which a new context has too. To rule it out, changes of owner would have
to wait for the walk, or the walk would need a snapshot, which no failover survives.

## Restores

A subtree's restore lists each findable context before its owner lists it. For the root of the subtree and its owners, the owner's
address also sends the change, since the follow-up of an earlier deletion may still be on its way from there.

Nothing records the restores of an earlier release. So a cluster whose shard of `/` is of such a release walks all its findable kinds
once, while `find` goes on answering. That does not reach a cluster that was itself restored from a backup of such a one.

## Tests

The simulator found what I had missed: a new node admits a `find`, and an old leader of the bucket answered it from half a directory,
since to its own build the kind was not findable at all. It now says `unavailable` too. With sums in place of bounded counts, a
tenant whose floor had left and come back was denied.

`becoming_findable.rs`, in the simulator's scripts and among the API's tests, and `restored_names.rs` among the commands'.
