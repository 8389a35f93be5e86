# keeper-3: A node that is cut off forgets one that is up

2027-01-09 · operators' tools · current

**Who found it.** A model that wrote none of the code, by reading, and then on the real programs.

**How it showed.** A drained node was stopped, and returned while the first node of `--address` was cut off. It led a shard and had a context when `loom forget` said that it was forgotten. After the cut had healed it was still up everywhere, and nothing was lost.

**Cause.** `forget` in `crates/lane/src/control/operator/forget.rs` goes by its node's own directory. Only refusals are marked `out_of_touch`, so the command asks no other node.

**Fix.** Not fixed yet.

**Tests.** `keeper_forget_at_cut_off_node`, expected to fail.

**Cost.** None yet.
