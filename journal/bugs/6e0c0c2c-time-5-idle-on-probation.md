# time-5: a node on probation stayed idle beside overloaded ones

2027-01-09 · nodes, moves and balancing · current

## How it showed
A model found it in `scenarios/busy-evening.toml`. A backup starved a lane for 2 s, and it handed its shard to its heir, which had the festival. The heir was overloaded and shed all of that shard, and the first node ran no event for 44 s.
In another run, four lanes carried seven shards for 12 s after two kills, beside a fifth that had been well since before them.

## Cause
A node that has lost its lead twice, or has given it up, waits up to 24 s for it. A lane that leads nothing can take no contexts either. Each change of leader began the wait anew.

## Fix
The wait is 2 s while the lane that leads in its place has a load over 0.78, or the mean is over 0.55. The first is the bound beneath which an heir takes a starved lane's shard at all.

## Test
`no_lane_stays_idle_on_probation_while_others_are_short_of_time`, which fails with the fix switched off. The gain on real nodes was not measured by itself.

## Cost
In a busy cluster, a node that keeps failing causes a failover each time that it has been well for 2 s.
