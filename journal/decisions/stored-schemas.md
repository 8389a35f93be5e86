# No silent bad deploy

2027-01-01 · authors and clients · replaced in part by [A new `version` excuses only what it names](a-version-excuses-only-what-it-names.md)

**Problem.** Somebody rolled out a build with `gems` renamed to `coins` and `skins` retyped, and no new `version`. Every node started and was healthy.
A balance of 130 read as 0. Trades were rejected with `handler_failed`, which no node logged and no metric counted, since only panics were.
After the proper upgrade, `inspect` still showed 0 for every account that no event had touched.

## Where the cluster remembers
| option | verdict |
| --- | --- |
| a cell of the root | Strictly ordered, and in backups for free. But no node could start its shards until the root's shard served, so its failure would not stay local. |
| in each context's page | It finds the mistake when a player does. |
| the handshake between nodes | It compares with what runs, not with what is stored. Stopping all nodes and starting a bad build would pass. |
| **records in the gossip, which each node saves** | A node can decide from its own disk. The set only grows, so merging needs no order. |

A record is one kind under one build, so a deploy adds only the kinds that it changed. A build is held to *all* of them, not to the
latest: state is upgraded lazily, so any of them may still be on disk, and that also catches a retired name that is used again. The price of gossip is that two
conflicting builds which join in the same moment are both let in. Backups don't hold gossip, so the command copies the records into the file.

**Guessed wrong.** A node puts off saving its directory for 250 ms, and that seemed too short to matter. The first test on real processes killed a lone node about
0.2 s after a restore, and it came back with the state but without the backup's schema. A new kind is now saved at once.

That price was [too high](../bugs/features-15-contradictory-builds.md). The records are now in every shard's log too, and the root shard's log lets new builds in.

## Who is let in without the check
An old build lacks the fields that a new one added, so by the plain rule an old node that crashes in mid-deploy could not return.

| option | verdict |
| --- | --- |
| any schema that was ever let in | The first plan. But deleting last month's field gives exactly last month's schema, and that is the very mistake to be caught. |
| any schema that a node's record has | A machine that was retired long ago would vouch for its build for ever. |
| **the node's own last schema, or one that a node which is up runs** | A restart always works, and so does turning back half a deploy. |

A node's record gets a schema only once it has passed, or a supervisor that restarts a refused node would get it in on the second try. A wiped node
inherits the schema from its old record in the gossip. For a late rollback there is `--force-schema ID`, which names one schema so that it can't be left switched on.

## What is compared
| option | verdict |
| --- | --- |
| a hash of the Rust type's name or source | Refuses renaming a struct or adding an optional member, and can't say what differs. |
| tracing `Deserialize` | Needs no new bound, but can't see defaults, and fails on untagged enums and on types that check themselves. |
| JSON Schema as it is | Doc comments and the library's release would change a build's id. |
| **JSON Schema, reduced to 15 sorts of type** | `#[loom::data]` derives it already. Of all the stored types in this repository, one needed a feature of `schemars` switched on. |

The rule is that the new type reads every old value *and would store all of it again*. So a struct's member may not vanish, though serde would
read past it: the next write would drop it. Nor may a list become a set. A raised `version` excuses every change to that kind's fields, since the author has then written an upgrade.

## Seeing failures
One throttle for the whole node, as panics have, would let a flood of one method hide the only failure of another. So each shard has a line a second for each
method, up to 16, and the line carries the count. The test sends 500 panics and one passed limit, and adds the counts up again.

`inspect` runs the upgrade and undoes it. Committing it, as a read does, would let a look by an operator break a context for the old nodes of a deploy.

## Upgrading everything
| option | verdict |
| --- | --- |
| each owner sends its children a follow-up | Durable, but an owner may have a million children and 100,000 pending follow-ups, and nobody learns when it is over or what failed. |
| the sweep of each shard | It would upgrade during a deploy unless told otherwise, which needs a flag that every shard agrees on. |
| **the command lists a snapshot, and sends each context an event** | No new state. The events are ordinary, so they are paced, retried through failovers, and follow a change of owner. |

It must be run again if it is stopped, and its listing reads all the state, as a backup does.
