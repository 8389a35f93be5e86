# keeper-3: A node that is cut off forgets one that is up

2027-01-09 · operators' tools · current

**Who found it.** A model that wrote none of the code, by reading, and then on the real programs.

**How it showed.** A drained node was stopped, and returned while the first node of `--address` was cut off. It led a shard and had a context when `loom forget` said that it was forgotten. After the cut had healed it was still up everywhere, and nothing was lost.

**Cause.** `forget` in `crates/lane/src/control/operator/forget.rs` goes by its node's own directory. Only refusals are marked `out_of_touch`, so the command asks no other node.

**Fix.** The request first reads that node's record from a majority of the keepers, as a ban does. To refuse only at a node that knows itself cut off would miss the first seconds of a cut.

**Tests.** `keeper_forget_at_cut_off_node`, and the simulator's `a_node_that_is_cut_off_forgets_none_that_has_returned`.

**Cost.** One round trip. No node can be forgotten by hand while the root shard has no majority.
