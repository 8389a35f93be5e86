# cluster-5: `init` founded two clusters when exactly half of the seeds answered

2027-01-02 · nodes, moves and balancing · replaced by [A cluster is founded once, and serves players only under its id](../decisions/a-cluster-serves-under-its-id.md)

## How it showed
Ten machines in two places had a seed in each. `init` went to a node in each place that was no seed, while the two could not reach each other. Both got 200, and the two clusters never noticed each other.

| reproduction | before | after |
| --- | --- | --- |
| `cluster_init_twice` | both `init`s got 200; 10 s after the halves could talk, 9 nodes run and 2 clusters are ready; two deposits of 1 at /bank:a returned [1, 1] | `init` got 412 and 412 |

## Cause
Founding was refused only if more than half of the other seeds were silent.

## Fix
More than half of all seeds must have answered, with the founder counted if it is one. Two parts of a network can't both have that.
A node that halts because a seed belongs to another cluster no longer advises emptying its directory, which may be the one with the real data.

## Test
`two_places_that_each_reach_half_of_the_seeds_found_nothing`, which failed before, and `a_founder_that_is_a_seed_counts_among_those_that_have_answered`.

## Cost
`init` at a node that is no seed gets 412 while exactly half of the seeds are silent.

## A second opinion
The reproduction passed again. The founding by wiped seeds is real: `wiped_nodes_with_most_of_the_seeds_found_nothing_while_all_others_are_out_of_reach` shows it, and is expected to fail.

## Why the rest can't be mended
Take five machines that hold most of the seeds, with empty data directories, which hear from no other node. Either they are new, and the last seed has not been started yet; or they have been wiped,
and the old cluster is out of reach. Their disks, their command lines and all that they receive are the same in both cases, so they must answer `init` alike. In the first case
[the protocol](../../docs/protocol.md) demands 200, since `init` "founds the cluster from the nodes that have met so far", and in the second it demands 409.

To need every seed would break the first demand and still not meet the second, because all the seeds may be among the wiped. Nor may a machine's own memory of the old cluster refuse, such as the rollback
guard: to empty the directories and found anew is how a backup is restored.

A second model checked this against the protocol's text, and it stands. The guard could refuse only while a seed is silent. But that would stop a restore after a seed's machine is gone, and
would miss machines that were replaced, or whose guard went with a reboot.
