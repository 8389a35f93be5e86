# cluster-12, promises-3: a surge did not fold back after a failover, or in a busy cluster

**How it showed.** Three minutes after a festival, its region was still on 3 to 5 shards of the balancer's model, and on real nodes the rooms stayed wherever a node had restarted (P57).

**Cause.** Contexts went back to an owner under 55% of a core if they had cooled to half their peak, and otherwise to one under 30%. A new leader knew no peak, rooms that had only made way never cool, and both limits ignored how busy the cluster is.

**Fix.** The first limit is now at least 10 points above the cluster's mean, which is 5 below where a shard sheds. It also applies to contexts from before the leader's term, and to a return that leaves the owner with fewer events than the
borrower had. Such a move lowers the sum of the squares of the loads, as shedding does, so the two can't undo each other. Unless the contexts' calls have fallen by a fifth, the owner must be left with a fifth fewer.

**Attempts that failed.** To take uncooled contexts back up to 5 points above the mean passed all the tests that there were. But where lanes stall now and then, it kept contexts going to and fro at 50% and 60%: up to 57 moves in 90 s, against none before.
So did the present rule while it went by momentary events, which dip in a stall and double after it. Without the margin of a fifth, noise found one more room to return after a minute, which failed `under_steady_uneven_load_moves_stop`.

**Tests.** The three that were expected to fail in `crates/cluster/tests/cluster/balancer.rs`, and the ones after them. Those check that moves end at 40% to 70%, and again after every leader has changed.

**Cost.** After a failover, contexts that are still needed elsewhere may go back once, and be lent out again.

**What remains.** An owner whose usual load is over both 55% and that limit does not get all its rooms back. That [has broken P57 on slow machines](promises-2-promises-8-a-full-lane-in-a-warm-cluster.md#a-second-opinion), and `a_festival_folds_back_at_60_percent_in_an_idle_cluster` is expected to fail.
Of rooms that only made way, and never cooled, the last few may stay away.

These tests also found [balancer-1](balancer-1-stalls-taken-for-load.md).

## A second opinion

The model was run on 2 to 8 shards at means of 20% to 80%, with five spreads of load, with and without stalls, and with every leader changed under steady load. Without stalls, at most two moves came later than 90 s after the change.

A new leader does return contexts that are still hot, as the cost says. Without stalls that took no owner more than about 10 points over the mean, or over 55%. Stalls raise the mean that gossip shows, and with it the limit: an owner reached 73% at a mean of 50%.
In the worst case, at 60%, the owner had to shed three times, since other new leaders filled the room that it had made. That ended after six minutes and 74 moves. It was left so, because a lower limit would keep a festival from folding back after a failover.
