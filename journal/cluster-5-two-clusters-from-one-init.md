# cluster-5: `init` founded two clusters when exactly half of the seeds answered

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

Most of the seeds can still be wiped and founded anew while every node that remembers the old cluster is out of reach. Only to need every seed would close that, and
then one seed that is not up yet would stop a founding that the protocol allows.

## Test
`two_places_that_each_reach_half_of_the_seeds_found_nothing`, which failed before, and `a_founder_that_is_a_seed_counts_among_those_that_have_answered`.

## Cost
`init` at a node that is no seed gets 412 while exactly half of the seeds are silent.

## A second opinion
The reproduction passed again. The founding by wiped seeds is real: `wiped_nodes_with_most_of_the_seeds_found_nothing_while_all_others_are_out_of_reach` shows it, and is expected to fail.
