# The root shard inherits a retired shard's map, and logs its end

2027-01-10 · nodes and the cluster · current

## The problem
Shards were never retired. Five nodes that had been 55 kept 55 shards, idled at 0.22 cores against 0.04, and refused an event that they had taken before, since each replica's share of a disk had shrunk.
A second rise to 95 nodes gave 112 and 116 shards, since all newcomers asked for the same orphan, and founded shards of their own when they did not get it.

Emptying a shard is easy: moves carry everything that belongs to an address. What is hard is all that names the shard afterwards.

| what names it | why that matters |
| --- | --- |
| entries of other maps, and lanes' routes | A chain of redirects may be the only way to a context. |
| decisions and intents at other shards | They wait for its answer for ever. |
| reliances | A fork is found torn by them, and its own would vanish with it. |
| old disks, and the saved directories of nodes that were away | They bring it back, with contexts that have moved on. |

## Options for the map
| option | verdict |
| --- | --- |
| Keep the map in the directory's tombstone, and let any lane answer for the shard. | Every lane would hold every map that ever was, for good. |
| Ask all shards who owns a path when a route ends nowhere. | One question costs the whole cluster, and a shard that is down makes the answer unknowable. |
| Have the owner of each entry's parent confirm that it knows a later holder, and drop all other entries. | This was the first design. It fails on paper: an entry that is dropped may be the way past a stale one beneath it, and redirects then go round in a circle. It also needs a rule for moves of the parent that are under way. |
| Merge the map into the root shard's, and point every route there. | Built. The root shard then looks as if it had held those subtrees itself, which all code handles already. A property test plays 3,000 random histories with it. |

The root shard's map grows by one entry for each address that ever had a place of its own on a retired shard. Those of deleted contexts are absorbed, as at any shard.

## Options for the end
The plan was that a shard logs its own end, and leaves a tombstone in gossip. But then a fork from snapshots of different moments could not tell a shard that had retired from one that was lost, and no tombstone could ever be forgotten.
A fleet that sheds 3,000 lanes each night would gather a million a year, in every lane.

So the root shard logs the end, in the batch that takes over the shard's reliances. Directories are only a cache of that, as they are for bans. A shard that acts on a retirement relies on the root shard's commit, so the existing check of forks covers it.

Replicas leave no tombstones, and those of earlier members are dropped too. An erased replica then counts as a wiped disk. At least three voters had the shard's last entry, and a recovery election goes without two at most.

## What was guessed wrong
- A shard whose node had been forgotten retired at once, and the root shard took a new home at once. An existing script showed that a newcomer then found nothing to adopt.
- Retiring was to be logged from its start. It need not be: until the shard closes, nothing rests on it.

## Tests
`retirement.rs` in the simulator has a script for each step, and for each row of the manual's table but forks. The seeds from 5,000,000,000 retire busy shards amid all faults. The first 120, with backups, retired 236 shards and broke nothing.

## A circle that the maps' test found

Seed 68: the root shard inherited one shard's stale entry for a subtree, which hid the older entry further up into which another
retired shard had absorbed it. So once any shard has retired, the root gives out all its entries on a path in turn, whatever their
epochs. In a copy of the test with 40,000 histories, lanes' own routes and up to 5,000 hops, every path was reached. With the test's
200 hops, seed 9,130 runs out of them by its draws.
