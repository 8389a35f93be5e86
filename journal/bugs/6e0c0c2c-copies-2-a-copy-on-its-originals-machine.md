# copies-2: a copy on its stopped original's machine made the original look old

2027-01-09 · identity · current

**Who found it.** A model that read the rollback guard, as a remainder of [K29](6e0c0c2c-k29-a-forks-wiped-node.md).

**How it showed.** The guard vouched for the copy, which confirmed events. The original's disks were then stale.

**Cause.** A copy looked only for a running original.

**Fix.** A node leaves a link to its directory beside the guard. A directory that starts at a new address follows the link of its last one, and is refused if that leads to another directory of the same node and cluster.
A copy at the same address is still let in, since that is how a node moves to a larger disk.

**Tests.** `copies::a_copy_does_not_start_on_the_machine_of_its_stopped_original_until_that_is_gone`.

**Cost.** One link in shared memory for each peer address.
