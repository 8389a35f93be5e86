# One caller at every node

2027-01-10 · security · current

## The problem
A retry is recognized by its caller's subject and role. A node works both out from a token and its own `issuers.toml`, and it remembered its earlier entries only in its own data directory.
So a new or wiped node with another prefix took a retry for another player's call. On three real nodes, a call that was retried at a replaced node was applied twice. In a cluster founded with three prefixes it was applied three times.

## Options
| | verdict |
| --- | --- |
| Gossip a digest of each node's issuers, and refuse where a node differs from most | The majority changes while nodes are replaced, and two halves of a cut can each have one. Three nodes with three files have none. Not built. |
| Each node publishes its entries unless it has heard of a rival | Two nodes that add one issuer at once both take tokens until gossip meets. The memory also ends with the last old node. Not built. |
| Key retry records by the token's own `iss` and `sub` | It changes every stored record, and the player would still have two subjects, two sets of contexts and one ban. Not built. |
| **The root shard logs all entries, and the first that accepts a token decides** | Chosen. The list only grows, so whoever knows an entry knows all before it, and no verdict changes later. |

The list is gossiped whole, and a longer one outranks a shorter one. A node sends what gossip has along with its own entries, so a root shard that has lost its newest entries catches up with gossip.
Nodes compare what two entries make of each token, and not the entries themselves. A token with two audiences can fit two entries that have no audience in common.

## What it costs
The first tokens of a new issuer wait for one commit of the root shard, and for as long as that shard is down. Known issuers need no shard. The operator's API is exempt, since it keeps no retry records and is needed to mend the root shard.
The cluster never forgets, so deleting `known-issuers.json` no longer permits a change. An entry has a `revision` for that.

## A wrong guess
The first design kept each node's own file as it was. A wiped node with a wrong entry would then have noted that entry, and refused its correction. The file now defers to the cluster's list.

## What is left
Backups at first did not hold the list. [They now do](../runs/2027-01-10-second-reading-of-letters-types-and-callers.md). An operator who raises a revision while those callers still retry can have their calls applied again.

The tests are the `issuers_` checks. All three failed before the change.
