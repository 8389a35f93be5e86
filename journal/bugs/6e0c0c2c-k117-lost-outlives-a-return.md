# K117: gossip still called a node lost after it had returned

2027-01-09 · lost nodes · current

**Who found it.** The model that [redesigned `lost`](../decisions/lost-is-held-by-each-voter.md).

**How it showed.** A node was declared lost at one that was cut off. It returned with an empty disk, and failed again. When the cut healed, all called it lost.

**Cause.** A node that returns went one version past the last of its records that it heard of. The node that was cut off knew later ones.

**Fix.** It skips to the next multiple of 1,024. Dates as versions were rejected, since clocks may be wrong. If a whole run was known only to the node that was cut off, the hint can still outlive a return. It then only hastens a repair.

**Tests.** `so_it_is_if_only_a_node_that_was_cut_off_knew_its_last_versions_and_the_declaration` in the membership's tests.

**Cost.** A byte or two in a node's record.
