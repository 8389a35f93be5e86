# A full cache refused an operator's move for good

2027-01-08 · balancing · current

## The problem
Three scripts of `bursts.rs` began to fail in their set-up, which moves 40 small contexts to a node with a cache of 16 KiB. The 36th got `node_full` for 30 s.
A cache is evicted only down to its limit, and a shard refused every move above 90% of that. So once the cache had filled, nothing would ever let the move in.
Why the scripts passed before was not established. The load is sampled at intervals, so they may have ended their moves before the sample that showed it.

## The fix
An operator's move is no longer refused for a full cache. The scripts are unchanged.

The balancer's own moves still are. That needs a measure of pressure in place of occupancy, which belongs to a new balancer.
