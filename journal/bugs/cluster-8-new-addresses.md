# cluster-8: after a restart with new addresses, two groups of nodes never found each other

2027-01-02 · nodes, moves and balancing · current

## How it showed
Five machines rebooted with new addresses, and for the first seconds the seeds of one zone could not be reached from the other. The two groups stayed apart for good.

| reproduction | before | after |
| --- | --- | --- |
| `cluster_new_addresses` | 45 s after every seed could be reached, n0 sees [0, 1] and n4 sees [2, 3, 4]; a read got no outcome | 0 s after every seed could be reached, n0 sees [0, 1, 2, 3, 4] and n4 sees [0, 1, 2, 3, 4]; a read got 7 |

## Cause
A node stopped greeting seeds once one had vouched for it. It probed the missing nodes only at their saved addresses.

## Fix
While its directory has a node that is down, a node greets one seed a second of those that it does not know to be up. A seed that is known to be up is left alone,
so a large cluster with one dead machine does not keep visiting its seeds.

## Test
`groups_that_come_back_with_new_addresses_find_each_other_through_seeds_that_answer_late`, which failed before.

## Cost
While a seed is down, each node dials it once a second.

## A second opinion
The reproduction passed again. The changes to the tests' network only add faults, which no older test turns on. Nothing else was tried.
