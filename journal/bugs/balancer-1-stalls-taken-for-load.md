# balancer-1: moves never ended in a cool cluster whose lanes stall

2027-01-02 · nodes, moves and balancing · current

**How it showed.** In the balancer's model, with the mean at 25% or 40% and each lane at full CPU for 3 s in every 19, there were about 140 moves in every 90 s (P58). It was not seen on real nodes.

**Cause.** A second at full CPU was enough strain to shed, unless the whole cluster was warm. So each lane gave away most of its load at each checkpoint.

**Fix.** The balancer notes the shard's CPU and events as strain begins. If the CPU then jumps by 25 points, and the events since are no more than before, it waits until that has lasted 4 s. Counting them together
cancels the catching up against the dip. A rise, a step and a surge all bring more events, and are met as soon as before.

**An attempt that failed.** To compare with the average of the last 12 s left as many moves. That average lags behind each arrival, so a shard's next stall looked like more load.

**Tests.** `moves_stop_in_a_cool_cluster_whose_lanes_stall`, which was expected to fail, and `a_lane_that_stays_saturated_without_more_events_sheds_within_five_seconds`.

**Cost.** A lane that is saturated at once without more events, as when they become costlier, sheds after 4 s instead of one. A stall of over 4 s still counts as load.

**A second opinion.** By reading only, no fault was found. A spell's time only grows while there is strain, so nothing passes for a stall for over 4 s.
