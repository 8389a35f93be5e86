# cluster-1: `drain` said that machines may go while they held the only replicas

2027-01-02 · nodes, moves and balancing · current

## How it showed
An operator drained five old machines when only two new ones had joined, or when all the new ones were in one zone. Every drain answered 200 with
four or five replicas still on the node. Once those machines were destroyed, so was the data. The plainest form is to drain three nodes of five.

| reproduction | before | after |
| --- | --- | --- |
| `cluster_drain_three_of_five` | the drains got [200, 200, 200]; with those nodes stopped a read got no outcome | the drains got [200, 200, 409]; with those nodes stopped a read got 7 |
| `cluster_drain_old_zones` | the drains got [200, 200, 200, 200, 200], with [5, 6, 8, 5, 6] replicas still on those nodes; then reads got ['no outcome', 'no outcome', 'no outcome', 'no outcome', 'no outcome'] | the drains got [409, 409, 409, 409, 409], with [4, 6, 8, 6, 6] replicas still on those nodes; then reads got [7, 7, 7, 7, 7] |
| `cluster_drain_before_all_have_joined` | the drains got [200, 200, 200, 200, 200], with [4, 5, 5, 4, 5] replicas still on those nodes; then reads got ['no outcome', 'no outcome', 'no outcome', 'no outcome', 'no outcome'] | the drains got [409, 409, 409, 409, 409], with [2, 5, 5, 5, 4] replicas still on those nodes; then reads got [7, 7, 7, 7, 7] |

## Cause
`Drain::is_done` counted the replicas of other draining nodes towards the quorum that had to remain. It also called a drain done if no new replica had
been seen for 8 s, though the targets might only be busy, and it ignored a replica that was still catching up on the node.

## Fix
- A shard in which the node keeps a replica must have a quorum of healthy replicas on nodes that are not draining.
- Gossip alone can't show that, since two drains at different nodes may each be late in hearing of the other. So once the node is known to be
  draining, each of those other nodes is asked directly. Of several drains, the last to begin then counts on none of the others' nodes.
- The drain waits for as long as a replica has somewhere to go by the placer's own rules (`ShardSummary::could_move`) and its shard is whole.
- After 8 s without headway it says which shard needs the node: 409 `node_needed` if machines are lacking, and 503 if replicas are only away.
  `--drain-on-stop` gives up on the first and tries again on the second, so it waits for nodes that are down, as it did before.
- The 200 has `copies`, the number of replicas that are left, and `loom drain` says so.

To demand that no replica is left would have made every drain in a cluster of five fail, and with it every rolling restart there.

## Test
`scripts/drains.rs` in the simulator: the third of five, several at once in clusters of four sizes, two nodes down, and a node that is cut off. All four failed before.

## Cost
A drain that would be unsafe is refused, after 8 s, and its node goes on draining until it is restarted. One that leaves replicas takes a round trip more.
One whose replicas can move now waits until they have. There are two new messages between nodes.

## A second opinion
The three reproductions passed again, one of them with zones. Four of five nodes were drained while four others joined, at three paces, and each was destroyed as soon as it was answered. That held, and is a script now.
So did five of six real nodes in three zones, while six more joined.

`--drain-on-stop 20` was tried on real nodes. Three of five at once stopped after 8 s with the warning. Three of five, 3 s apart: two drained, and the third waited its 20 s. Whole clusters of five and seven
stopped within a second of their last signal. Each time the data was there after a restart.
