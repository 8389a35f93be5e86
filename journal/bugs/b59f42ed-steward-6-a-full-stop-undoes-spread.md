# A stop of all nodes undoes `loom spread`

2027-01-10 · placement · open

Found by a model that wrote none of the code, on real nodes, with no fault.

**How it shows.** Twelve idle regions are spread over three nodes. All nodes are stopped together, as a new release of Loom asks, and started again. A minute later one node has all twelve.

**Promise.** `docs/autoscaling.md`: "For the next 12 hours, only load, a disk or a rule moves them again."

**Cause, by reading.** The hold is only the flag `keeps_its_share` in a shard's gossip. A change of it is no change of shape, so no node saves it.

**A fix for its kind.** Log one end of the hold for the whole cluster in the root shard, as a rule is. That would end steward-7 too.

**Check.** `spread_outlasts_a_stop_of_all_nodes`. The bug is open.
