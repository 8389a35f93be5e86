# founding-1: a node that was destroyed during `init` kept the cluster from starting

2027-01-09 · lost nodes · current

**Who found it.** It was a known issue of 6e0c0c2c, which a model had listed.

**How it showed.** The root shard never had a leader. `loom lost` answered that all served.

**Cause.** A founding needed every voter. Any other shard is given up and founded anew, but the root can't be.

**Fix.** The root's founding may leave out voters that are declared lost, up to its tolerance. That is as safe as the old remedy, an empty node of that name, which refuses no log either.
If the founder is lost, every other voter writes the first entry, which is the same for all. Other shards keep the old rule, since their replicas erase themselves when a founding is given up.

**Still open.** The founding waits for that declaration. To leave a silent voter out unasked is not safe. Let A and B found the shard without C, and confirm a write. If A is then wiped, it founds the shard again with C, though only one disk is lost.
Any two foundings must share more voters than the tolerance. So none of three may be left out, and one of five. That last case was not built, since an operator is present at `init`.

**Tests.** `early_losses::a_founding_goes_on_without_nodes_that_are_destroyed_at_any_moment_of_it`. The exhaustive search begins with a founded group, so it does not cover this rule. `a_founding_needs_no_operator_if_one_node_is_destroyed` is expected to fail.

**Cost.** None.
