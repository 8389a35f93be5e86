# A cluster is founded once, and serves players only under its id

2027-01-08 · identity · current

## The problem

Wiped nodes that held most of the seeds, and could reach no other, founded a second cluster, which served players an empty world (cluster-5).
By their disks and their network they are new nodes, so only a setting can tell. And a restore needed a founded cluster first, so players saw
an empty and then a half-loaded world: 39 of 77 calls in a restore of 4 s got a final `no_such_context`. One read of the root could also make it
`not_empty` (restore-4).

## The design

- A node whose settings name a cluster founds none and joins no other. A secure node serves players only once they do. So every node that has
  served a player can be wiped safely.
- The setting is `--cluster`, or `cluster.id` among the keys, which is read each second until it is there. A node that may write among its keys
  notes the id there itself, in `joined/NAME@ADDRESS`.
- One gossiped record, the *gate*, says whether the cluster needs ids and whether it is being restored. The founder publishes it before the cluster
  config, so no lane knows the one without the other. A cluster of an earlier release has no such record: it keeps serving, and says what to add.
- A restore of the whole world founds its cluster with the gate shut, and opens it at the end. In a cluster that `init` has founded it shuts the
  gate after the vetting, and waits until every lane of every running node has answered.

## Options, by reasoning alone

| option | why not |
| --- | --- |
| An id that is given from the first start | Wiped nodes would found a second cluster under the same id, which is worse. |
| Only the operator gives the id | Every script that starts secure nodes on one machine would need a new step, though the nodes can keep the id as well. |
| Nodes write one `cluster.id` | Two clusters that share a folder of keys would refuse each other's id. |
| Keep the id beside the rollback guard | A reboot clears it, and wiped machines have usually rebooted. |
| Serve without an id, and warn | The fault would stay for whoever does not read warnings. |
| Refuse to restore into a founded cluster | It breaks the documented procedure, and shutting the gate gives most of the gain. |

## What is left

A note that a node made itself is lost if its keys are installed anew along with its disk. The shipped unit, chart and Compose file mount the keys
read-only, so there the operator gives the id. A lane that knows no cluster now answers `unavailable` at once, where it used to keep the call:
a kept call could have met a cluster that was founded for a restore.

`wiped_nodes_with_most_of_the_seeds_found_nothing_while_all_others_are_out_of_reach` was expected to fail, and passes once its nodes have the id.

## Containers on one host

`--machine` defaulted to the host name, so five containers on one host counted as five machines. The default now adds the kernel's boot id, and
only that part is compared. A field of its own would have changed the saved records, and the boot id alone tells an operator nothing.

## A wrong guess: the note follows the directory

At first a node replaced its note with the id of whatever directory it was given. The reproduction that puts an old disk into a rescued cluster
showed the fault: that node was then refused with an empty disk too. Now such a directory is refused, and only a fork replaces a note.
