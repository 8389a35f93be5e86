# K75: survivors did not share a failed node's work

2027-01-09 · nodes, moves and balancing · current

**This bug is only partly fixed.**

## How it showed
A model that listed the promises found it in the simulator. One of five nodes was killed at 70% load, and its calls waited over 10 s.

## Cause
To shield their own contexts, survivors took a guest's work only up to a load of 0.78. Four of them would have needed 0.88.

## Fix
By [the rule](../decisions/the-balancers-rule.md) they are filled to 0.92, if the cluster's mean load says that this can end the overload. Otherwise 0.78 stands, and the excess falls on the failed node's contexts.

## Test
`survivors_that_can_only_just_carry_a_failed_nodes_work_share_it`, which failed first, passes in the balancer's model.

`no_wait_passes_10_s_when_a_busy_node_is_killed` passed too, and lost its mark, but that was one lucky seed. Another model tried 16 seeds on two builds, and 2 and 5 of them still passed 10 s. In one, the lane stayed at a load of 1.7, and shed one leaf every 2 to 4 s.
The test then played up to 48 seeds, and was expected to fail. At c3523e1c all 48 pass, though no change was aimed at this, so it is a plain test again.
Of 240 seeds, one still waits 10.1 s, and `no_wait_passes_10_s_with_any_seed_when_a_busy_node_is_killed` is expected to fail. The guess is that calls of 70 ms are too few to weigh by: a leaf seems several times its size, and a destination's load jumps, so it declines.

## Cost
Those survivors have little slack until the node is back.
