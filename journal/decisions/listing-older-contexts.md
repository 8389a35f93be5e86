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

## An attempt to break it

A second model reviewed this. Both gaps that are admitted above gave wrong answers, and both are closed. What follows replaces the
second pass and the mark in the shard of `/`.

**A context that keeps changing owner.** With follow-ups held back and three floors going to and fro, the simulator had a tenant denied
at the first try. So two passes are no protection.

| option | result |
| --- | --- |
| Wait at each owner that is visited, until it has sent its changes | The sender may be an address whose context has left or been deleted, which no walk visits. |
| List the context in the event that attaches it | An event reaches only what lies beneath its target. |
| Walk once, then ask each shard for the changes that it has yet to deliver | Chosen. It also halves the walk. |

A shard answers for an address and all that it has beneath it, and names the subtrees that others have, so a move hides no sender. It
first waits for the events that it had prepared when it was first asked, since another shard may have decided one already. Then it waits
for the changes that it had sent by then. Later ones don't count, so a busy world can't starve the walk.

**Restores of an earlier release.** The mark is now `lists_all` in a kind's record. Backups and every shard's log carry those, so a
findable kind of an earlier release counts as unlisted wherever its state goes, and one mechanism serves both cases. Listing everything
during a restore would not have mended a cluster that keeps its disks. The price is that `find` of such a kind is `unavailable` during
its one walk. The walk's cursor no longer counts as state of the root, or the restore of a region could keep that of `/` out.
