# cluster-15: a zone that was gone for good left shards a replica short

2027-01-02 · nodes, moves and balancing · current

## How it showed
The only node of a third zone was drained and stopped. When a machine then died, `tolerates` stayed at 1 with six nodes up, and `status` had no advice.

## Cause
With three zones, each may hold two of a shard's replicas. Nodes that were down counted towards that for ever, drained ones too. So the two zones that were left could hold only four.

## Fix
A node that drains no longer counts, and one that is down counts for five minutes (`cluster/src/ring.rs`). With fewer than three zones there is no limit. If the zone returns, the placer moves replicas back to it.

## Test
`a_lost_replica_is_replaced_after_the_third_zone_has_been_drained` and `a_zone_that_stays_away_is_made_up_for_and_gets_its_replicas_back_if_it_returns` fail without it.

## Cost
An outage of a zone that lasts over five minutes now copies its replicas to the other two, and back afterwards. Meanwhile one zone has three or more of a shard's replicas, as in any cluster of two zones, so losing that zone too can lose writes.
Each node counts the five minutes itself, and begins again when it restarts. No format has changed.

## A second opinion
Reading found no break. A node that returns or ends its drain changes the roster, so the limit is worked out again at once. The placer then wants at most two in a zone, and each of its steps is checked against the newcomer's
zone alone, so a zone that has too many does not block it. That waits until all of the shard's replicas work. The first test checks the return.
The reproduction `cluster_repair_after_a_zone_is_retired` passes.
