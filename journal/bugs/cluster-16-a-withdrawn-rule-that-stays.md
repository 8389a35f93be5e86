# cluster-16: a rule that was withdrawn stayed

2027-01-02 · nodes, moves and balancing · current

## How it showed
A pin was set at one node and, once that had been answered, withdrawn at another. Both calls got 200, and the pin held.

| reproduction | before | after |
| --- | --- | --- |
| `cluster_rule_is_withdrawn` | 6 of 20 pins that were withdrawn still hold | 0 of 20 pins that were withdrawn still hold |

## Cause
A rule's version was one more than its node had heard of, and equal versions were ordered by their content. The 200 also came before the rule was saved or told to anyone.

## Fix
The nodes of the root shard's replicas keep rules as a replicated register. A majority of them is asked what it has saved. The new rule gets a higher version than any of that, and
the answer waits until a majority has it on disk. A node saves its directory at once when a rule has changed. Gossip tells the others, as before.

The clock alone would not do as the version: two nodes' clocks may differ by more than the time between two calls, and the rule would still be on one disk. The version is also
at least the time, so that a change which got 503 does not come up later and beat one that succeeded.

## Test
`scripts/rules.rs` in the simulator: withdrawals at other nodes, a loss of power and of the asked node straight after the answer, and a node that is cut off. All three failed before.

## Cost
A change takes two round trips and a flush, about 75 ms since its task is looked at every 25 ms. It gets 503 if most of those nodes can't be reached. There are two new messages between nodes.
Saved rules keep their format.

## A second opinion
The reproduction passed again. Rules were set and withdrawn at all nodes in turn while all five of the root shard's nodes were drained; those were then destroyed, and the rest lost power.
Exactly the last rule was left. That is a script now.
