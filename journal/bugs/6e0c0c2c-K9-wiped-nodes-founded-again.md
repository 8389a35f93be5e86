# K9: wiped nodes without the id can be founded again

2027-01-09 · identity · current

**Who found it.** A model that read the documents of 6e0c0c2c, where it was a known issue.

**How it showed.** `rescue_known_wiped_nodes_are_founded_again`: `loom init` founds an empty cluster.

**Cause.** A node with an empty disk, no id among its settings and no peer that knows better is a new node in every bit, and `init` must work for those.

**What was done, and why no more can be.** The command may know more than the node. `loom init` now asks all of its addresses first, and is refused if any belongs to a cluster that it is in touch with. Where no address does, no trace of the old cluster is left to go by, but for the rollback guard until the machine reboots. Refusing by that was weighed and dropped: a machine whose keys are installed anew has nearly always booted anew, and a deliberate fresh start would be refused.

**Tests.** That check, which is expected to fail. `cut_off::commands_go_past_a_node_that_has_met_nobody` has the part that is fixed.

**Cost.** `init` waits 2 s for each address that is silent.
