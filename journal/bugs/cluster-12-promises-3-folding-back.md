# cluster-12, promises-3: a surge did not fold back after a failover, or in a busy cluster

2027-01-02 · nodes, moves and balancing · replaced by [Balancing by the work that calls need](../decisions/balancing-by-work.md)

**How it showed.** Three minutes after a festival, its region was still on 3 to 5 shards of the balancer's model, and on real nodes the rooms stayed wherever a node had restarted (P57).

**Cause.** Contexts went back to an owner under 55% of a core if they had cooled to half their peak, and otherwise to one under 30%. A new leader knew no peak, rooms that had only made way never cool, and both limits ignored how busy the cluster is.

**Fix.** The first limit is now at least 10 points above the cluster's mean, which is 5 below where a shard sheds. It also applies to contexts from before the leader's term, and to a return that leaves the owner with fewer events than the
borrower had. Such a move lowers the sum of the squares of the loads, as shedding does, so the two can't undo each other. Unless the contexts' calls have fallen by a fifth, the owner must be left with a fifth fewer.

**Attempts that failed.** To take uncooled contexts back up to 5 points above the mean passed all the tests that there were. But where lanes stall now and then, it kept contexts going to and fro at 50% and 60%: up to 57 moves in 90 s, against none before.
So did the present rule while it went by momentary events, which dip in a stall and double after it. Without the margin of a fifth, noise found one more room to return after a minute, which failed `under_steady_uneven_load_moves_stop`.

**Tests.** The three that were expected to fail in `crates/cluster/tests/cluster/balancer.rs`, and the ones after them. Those check that moves end at 40% to 70%, and again after every leader has changed.

**Cost.** After a failover, contexts that are still needed elsewhere may go back once, and be lent out again.

**What that left.** An owner whose usual load was over both 55% and that limit did not get all its rooms back. That [broke P57 on slow machines](promises-2-promises-8-a-full-lane-in-a-warm-cluster.md#a-second-opinion), and has [a fix of its own](#an-owner-takes-back-what-it-bore).

These tests also found [balancer-1](balancer-1-stalls-taken-for-load.md).

## A second opinion

The model was run on 2 to 8 shards at means of 20% to 80%, with five spreads of load, with and without stalls, and with every leader changed under steady load. Without stalls, at most two moves came later than 90 s after the change.

A new leader does return contexts that are still hot, as the cost says. Without stalls that took no owner more than about 10 points over the mean, or over 55%. Stalls raise the mean that gossip shows, and with it the limit: an owner reached 73% at a mean of 50%.
In the worst case, at 60%, the owner had to shed three times, since other new leaders filled the room that it had made. That ended after six minutes and 74 moves. It was left so, because a lower limit would keep a festival from folding back after a failover.

## An owner takes back what it bore

**How it showed.** `festival-kill` ended with its region on 3 to 6 nodes, at fad80671, cfa1d5d2 and f931de4a.

**Cause.** In a log of the balancers' samples, the region's usual 12,500 events/s took 50 to 70% of the owner's core, while the cluster's mean fell to 25% as the others emptied. A steady shard bears 66 to 78% without shedding, but took rooms back only up to 55%.
The model showed a second cause. A shard judged all that it had borrowed together, so another region's steady rooms hid that the festival's had cooled.

**Fix.** Contexts that count as cooled now go back up to the share at which a steady owner would shed. What returns counts among the owner's usual events, since a rise would lower its limit to 62% and have it shed them again.
And the contexts of each owner's shard are also judged by themselves. Contexts that have not cooled are offered only under the old limits, though the owner now admits any up to the new one. Moves still end, because whatever is shed again no longer counts as cooled. No format or message has changed.

**Tests.** `a_festival_folds_back_at_60_percent_in_an_idle_cluster` was expected to fail, and passes. It fails without the higher limit, `a_festival_folds_back_for_good_on_slow_machines` without either of the first two points, and
`a_festival_folds_back_from_shards_that_also_have_another_regions_rooms` without the third.

**Real runs.** Each node had a core of its own and its files in memory, and the judge had four cores, or two beside eight nodes. The load was not scaled. The rest of the machine was very busy. The builds with the fix, on or off, were not optimised at link time,
and also had [the try for slow-1](slow-1-a-hot-room-on-a-slow-machine.md), which acts only after 30 s of saturation. The run of `lose-two` without the fix had it switched off.

| run | without | with |
| --- | --- | --- |
| `festival-kill` | never folded back, in two runs: on 3 nodes at f931de4a, and on 4 with the fix switched off | back on one node in four runs of four, 30 to 47 s after its end |
| `festival` | not run here | on 1, 8 and 1 nodes, 31 s after its end |
| `steady.toml`, cut to 150 s | 92 moves in the first 2 s, and none later | 109 moves in the first 2 s, 11 back to the owner between 37 and 76 s, and none later |
| `lose-two`, at the scale 1.6, with the judge 70 ms late | 25,405 events given up | 22,015, and no move |

**Cost.** A new leader counts all that it has borrowed as cooled, so after a failover more contexts that are still hot go back once, and an owner may be filled until it sheds. In 32 cases of the model under steady load, a change of every leader
was followed by 1,018 moves within 90 s, against 457 before. In the next three minutes there were 18, against 48.
The 11 late moves in `steady.toml` may be a cost too, since an owner's brief peaks hold returns up less than they did. That was one run each, and was not traced.

**Attempts that failed.** To use the higher limit only until an owner's first relapse, or only if all of a borrower's rooms would fit, changed next to nothing in the model, and was left out.

**What remains.** Rooms that were shed at their usual load never cool, so some stay away. That happens if they only made way, or if an owner takes a stall for load, and one such move makes its borrower forget that its other rooms had cooled.
`a_festival_folds_back_after_a_change_of_leaders_where_lanes_stall` is expected to fail, probably for that reason. To return such rooms sent them to and fro, as the first attempt above shows.
An owner whose usual load is over the share at which it sheds keeps some rooms elsewhere, as it should.

## A second opinion on taking back

Only the model was run, and no real processes. The records of the real runs above were read. With each of the fix's three parts switched off in turn, the tests failed as is said above.

**A new bug, mended.** An owner must have been cool for 5 s, and the fix judged that by the new limit for all contexts. So those that had not cooled went back whenever a warm owner's load dipped under 55% for a moment, smallest first.
They wait for 5 s under the old limit again. `rooms_that_have_not_cooled_do_not_trickle_back_to_a_warm_owner` fails without that. The 11 late moves of `steady.toml` look the same: small rooms, a few at a time, all to the owner,
which shed none again. That run has no log of samples, and neither it nor `festival-kill` was repeated with the mend.

**Under a steady load, moves end, but later.** A new leader never learns the peak of what it had borrowed, so it fills the owner up to the very share at which that sheds. The owner sheds, waits, and is filled again by borrowers that have had no move since.
In 18 cases on 6 or 8 shards, at means of 35% to 65% with 5% of noise in each room, every leader was changed. The last shedding came within 20 minutes, against 5 without the fix, and the second half hour had one return in all, against two.

**A further cost: a load that wanders causes about twice the moves.** Where each room's load wanders by 30% over some 10 s, moves go on with the fix or without it. In 30 cases with 0%, 15% or 30% of that, the 25 minutes from the fifth after a change of leaders
had 534 moves, against 239. The worst case had 137, against 72, and two that had had none had 30 and 43. Three remedies were tried:

| remedy | moves |
| --- | --- |
| An unknown peak earns the higher limit only in a term's first minute | 529 |
| That, and a context that leaves takes its share of the peak along | 429 |
| An owner that sheds after taking back has the old limit until its next rise; and with the share of the peak | 417; 353 |

None was kept. None ends those moves, and each takes the higher limit away in some case in which a festival may need it.

**The wait of 10.7 s was not the fix's doing.** By that run's samples, the cluster's mean was 69% or more from before the kill until the backlog had gone, and from 68% up the old and the new limits are the same. The owner's lane was at 92% or more, but for the seconds in which its leader changed.
Nothing returns to an owner that is over 80%, or has not been cool for 5 s under one leader. Eight rooms did go to the node that had just come back, at 32 s, when it showed 40% and was about to be saturated.
So that was shedding, which does not wait for a new leader's figures to settle. The fix did not change it, and it belongs to [promises-8](promises-2-promises-8-a-full-lane-in-a-warm-cluster.md#why-bystanders-wait-and-three-more-attempts).
The fix does let an owner run at up to 78% after a festival or a failover, where a cool cluster's stopped at 55%, so a later kill can find less room there. That was not measured.

The mend for a warm owner was read once more, and no fault was found. It only withholds returns, and none of rooms that have cooled. Nothing was run against it.
