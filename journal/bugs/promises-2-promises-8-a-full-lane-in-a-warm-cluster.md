# A full lane in a warm cluster got no relief (promises-2, promises-8)

2027-01-02 · nodes, moves and balancing · current

**Both bugs were open** when this was written, and promises-8 has [since been partly fixed](6e0c0c2c-K75-room-above-the-edge.md). A fix for two of their causes was built, and [undone](#why-it-was-undone). The sections before that one describe it as it was at fad80671, with its tests.

## How it showed

`festival-kill` broke P40 at 52a101c and again at a5562a9. Events waited for 3.8 and 6.0 s, and bystanders for 1.9 and 2.8 s. The balancer moved nothing for as long as that lasted, or nearly so.
No answer was wrong. In the second run the waits began two seconds before the kill.

## Cause

The run was repeated, cut short at 37 s, with a log of each sample that a balancer is shown. Events waited for 9 s.

- **It is not outside-1.** The lead went back with a tail of 3 MB. The region's lane was simply full: at 94 to 100% of its core before the kill, at the node that took over, and after the return.
- **The other lanes were at 60 to 90%,** though much of that is spent for each batch, and they had room. Their mean of 80% put the limit for shedding at 90%.
- **So strain grew by only 0.1 a second, and a warm cluster needs 1.** A full lane would shed after 10 s, however long its queue, since CPU can't pass 100%. Each change of leader began the count again. It never passed 0.37.

Three more things stood in the way, which later runs and the balancer's model showed.

- A destination had to be 20 points cooler, and refused to go above 78%.
- It also had to have a fifth fewer events than the *shard*. Two shards that share a full lane each seem to have few.
- The jump in CPU that comes with a new term brings that shard no more events, so it could pass for [a stall](balancer-1-stalls-taken-for-load.md) for 4 s.

In `lose-two`, both failed nodes' shards went to one node in five runs of eight. The placer waited for 12 s before it passed one on, so that repair came first.

## The attempt

- A lane is *overrun* if it is above 90%, and its shard has narrowed all its clients' windows at two samples in a row. It then sheds without waiting for strain.
  But a stall holds clients back too. So the lane must just have come to lead a second busy shard, or the windows must have been narrow for 4 s.
- It may fill other lanes up to 15 points above the cluster's mean, and 90% at most, which is where they would shed. It counts the events of all its shards, and a destination that is not cool must still have a fifth fewer.
- Nothing passes for a stall in the 4 s after a term has begun on the lane.
- A saturated lane that leads two shards more than another replica's passes one on after 2 s.

| one run each, in turn | without | with |
| --- | --- | --- |
| `festival-kill` to 37 s: longest wait, s | 9.0, 2.7, 1.9, 6.6 | 1.6, 2.2, 1.8, 1.9 |
| its slowest bystander, s | 3.1, 1.0, 0.8, 2.8 | 1.3, 1.1, 0.3, 1.3 |
| `lose-two`: from the kill until one of two shards has left the lane that got both, s | 13 to 14, in four runs | 3.9, in one |

Each node had a core of its own, and its files in memory, but the rest of the machine was very busy. The limit for a bystander is 0.5 s. **These runs had the fix before it told a warm lane's stall from an overrun, and were not repeated.** A lane with one shard now waits 4 s where it did not, so it may gain less.
So had one whole run of `festival-kill`, in which P40 held: the slowest bystander took 322 ms. In that run one room of each region did not fold back (P57). The nodes took a tenth more CPU for each event than before,
so the owners were probably too warm to take them: see [the second opinion](#a-second-opinion).

## Tests

In the balancer's model, `a_lane_that_is_overrun_in_a_warm_cluster_is_relieved` fails without the first two points, and `a_lane_that_is_overrun_by_two_ordinary_shards_is_relieved` also if only the shard's events are counted.
Both check that the moves then end. `a_lane_that_is_saturated_by_a_new_term_sheds_within_two_seconds` fails without the third, and the placer's
`a_leader_whose_lane_is_crowded_and_saturated_hands_over_at_once_and_only_once` without the fourth.

## Cost

A nearly full cluster makes more moves: about 150 in a run of `lose-two` that had made 30. A new leader whose replay fills its lane for over a second may shed rooms that it could have kept.
The early handover starts the grace periods afresh, and so puts repair off by some 2 to 5 s. No format or message has changed.

## Attempts that failed

- To count an overrun lane as a whole core, and let destinations go above 78% only for such a source, failed `under_steady_uneven_load_moves_stop`. That was not traced.
- At first any lane that was saturated and narrowed its windows was overrun. In the model, a warm cluster then made moves at its checkpoints, 71 in a minute. `a_cluster_that_is_warm_everywhere_settles_and_stays_still` found that, once its lanes held clients back in a stall. It also failed if a rise in events, or any new term, was enough.
- To hand the lead back only once the returned node's other replicas had caught up made the return up to a second later, and no smoother, in two runs of `lose-two`.
- To take any hot lane that narrows its windows for a saturated one made moves go on all through the festival, and events waited for 4.5 s (one run).

## What remains

- **A successor is chosen without regard to load.** It must be one of the two followers that get entries at once. In one run it was the busiest node of all.
- **A lane's shards share it evenly,** and a connection's window holds back all its clients. So the host's own players wait until rooms have moved, and for as long as the failure lasts if the others have no room.
- **A call in doubt still has its client's later calls answered `unavailable`,** so they can't be given up. That was only read, and no fix was tried.
- **`no_wait_passes_10_s_when_a_busy_node_is_killed` still fails.** Each of its five nodes has one context that takes 70% of a core. No placement of those on four cores keeps up, so no move can mend it.

## A second opinion

**This reader would have kept the change. It shortens the worst waits, but P40 broke in all three festivals with it below.** The runs are few, and the machine's speed varied a good deal.

**One bug was found and fixed.** The 4 s of narrow windows were reckoned as the number of samples times the length of the last. A lane that stood still for a second therefore made its fourth sample count as 4 s,
and a warm lane shed rooms for a stall. The times are now added up. `a_warm_lane_that_stood_still_once_is_not_overrun` fails without that.

These are all the real runs that were made, in their order. Each node had its own core and its files in memory. "Without" has the balancer's and the placer's rules of a5562a9. Only the first run lacks the fix above.

| run | build | CPU for each event, µs | result |
| --- | --- | --- | --- |
| `festival-kill` | with | 76 | **P40 and P57 broke.** The slowest bystander took 1,393 ms, and the region ended on 4 nodes |
| `festival-kill` | a5562a9, built with another profile | 54 | held; 118 ms |
| `festival-kill` | with | 74 | **P40 broke;** 721 ms |
| `festival-kill` | without | 65 | **P40 broke;** 4,260 ms, and other events waited for 9.1 s |
| `lose-two`, at the scale 1.93 that a flood had just given | with | 35 | **P39 and P40 broke;** 326,283 events were given up, about 750 of them before the kill |
| `festival-kill` | with | 75 | **P40 broke;** 1,688 ms, in a stall before the first kill. The region was on 4 nodes before its festival began |
| `steady.toml`, cut to 150 s | with | 59 | held; all 94 moves came in the first 10 s |
| `lose-two`, at 1.93 | without | 33 | **The check of failover broke;** 434,639 events were given up, and the longest wait was 4.0 s |
| `lose-two`, at 1.93 | with | 33 | **The check of failover broke;** 202,752 events were given up, and the longest wait was 2.8 s |
| `lose-two`, at 1.93 | without | 32 | **The check of failover broke;** 368,224 events were given up, and the longest wait was 5.0 s |
| `lose-two`, at 1.93 | with | 28 | the judge passed it; 15,664 events were given up, and the longest wait was 1.4 s |

**Why rooms stay away (P57).** It is [what remains of cluster-12](cluster-12-promises-3-folding-back.md): an owner takes rooms back only below 55% of its core, or 10 points above the mean. In the run that broke, the owner stayed at 50 to 70%,
and so did the other region's node, which had lent nothing and taken next to nothing. The change does not touch folding, and the balancer's model fails in the same way with and without it. No real run without it broke P57, but none was as slow.

**Moves come to an end (P58).** The model was run with and without the change in 60 cases, at means of 65% to 110%, with stalls, a slow machine or a crowded lane. In the third and fourth minutes it made 3 moves in all with the change, and 15 without.
By reading, leads can't go to and fro: each early handover needs a lane with two shards fewer, so their number is bounded, and so is the delay of repair. No older test has become looser.

**Two things were seen and not traced.**

- In two of the three festivals with the change, and in the earlier one that broke P57, about 50 rooms were shed in the first two seconds of play. Neither run without it did that.
  Those nodes were slower, but their terms were also new, when nothing passes for a stall.
- In the first `lose-two`, two nodes each gave a whole region to the same third as play began, which overloaded it before the kill. Whole regions have moved at that moment without the change too.

## Why it was undone

The outside check of fad80671 had the change. `festival-kill` still broke P40, though by less: the slowest bystander took 799 ms, against 2,769 ms at a5562a9. It also broke P57, and `lose-two` broke P40. Both had held at a5562a9.

That run's moves show a way in which the change may do harm. When two nodes were killed for 2 s, a survivor at once shed 47 rooms of the *other* region, 19 of them to the festival's owner. Nearly all stayed away. The owner stopped taking its own rooms back at 66 s,
presumably because it was too warm with those guests, and its region ended on six nodes. P57 had then broken in three of the five whole runs with the change, and in none without it.

So it did not restore P40, it seemed to break a promise that had held, and it made moves before any fault that nobody has explained. Its code and its five tests are gone, and the rules are again those of a5562a9.
The expected failure for [what remains of cluster-12](cluster-12-promises-3-folding-back.md) is kept, since that does not depend on it.

**The next run weakened that case.** Without the change, at cfa1d5d2, `festival-kill` broke P57 too, and ended on four nodes. Its slowest bystander took 1,028 ms. The judge took 36 µs for each event, the most of any outside check, so a slow machine
is enough to break P57, and the change's part in that is not established. `lose-two` held, at a load that was 5% lower than at fad80671.

A next attempt could keep only the overrun of 4 s and the early handover, since the needless moves seem to come from the rule about new terms. It should have an owner send guests home before it refuses its own rooms.

## Why bystanders wait, and three more attempts

P57 has since had [a fix of its own](cluster-12-promises-3-folding-back.md#an-owner-takes-back-what-it-bore). P40 has not. These runs of `festival-kill` were cut at 38 s, and logged each balancer's samples. Each node had a core of its own and its files in memory,
the judge had four cores, and the build was not optimised at link time. The rest of the machine was very busy.

**The waits are a backlog that no lane has room for.** In a typical run:

- Before the kill the events were nearly even: 26,000 a second at the owner, and 13,000 to 25,000 elsewhere. But the owner's include the main stage, which can't be split. It was at 100% of its core, and the others at 62 to 82%.
- The successor had 13,000 of its own, so it was asked for 39,000. It was at 100%, and served 27,000 to 32,000. In its first second it served little of the region at all.
- Back at the owner, the shard served at most 29,000, so the backlog shrank by only about 3,000 a second. Events waited until 6 s after the node's return.

A context counts as back about 2 s after the kill. From then on, events that join that queue are bystanders. So by their timing most slow ones are the festival's own, though they were not told apart one by one.

| rule | slowest bystander at full load, s | at the scale 0.8, s |
| --- | --- | --- |
| as it is | 3.1; in whole runs 0.2, 0.4, 1.1, 2.4, 2.6, 5.2 | 0.55, 1.0 |
| 1. A shard with over 1.5 times the mean's events sheds from 78%, to any cooler lane with under half as many | 4.4 | |
| 2. The overrun of 4 s and the early handover alone | 3.5 | 0.67, 0.99 |
| 3. Those, and an overrun at once for a lane that has just come to lead a second shard | 3.6; 2.6 if only that shard sheds | 1.8, 1.3 |

**None measured better, so none was kept.** The first assumed that the owner has far more events than the others, which it has not. The second can't act in time: the longest waits are of events that were sent within 3 s of the kill.
The third moved only 17 to 49 rooms, since the other lanes were at 70 to 95% too. The runs are few, and the same rules gave 0.2 s and 5.2 s. Two of the runs at full load also broke P39, with waits of 10.1 and 10.7 s: one with the second rule, and one with none.

P40 holds in this run when the machine is fast enough for one lane to run both shards. Otherwise a third of that lane's work would have to be elsewhere within about a second. What might do that, and was not tried, is to choose the idlest replica
as the successor, and to weigh rooms by what their calls cost, so that a main stage has its lane to itself before anything fails.
