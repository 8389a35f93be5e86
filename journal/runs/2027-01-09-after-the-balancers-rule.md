# After the balancer's rule

2027-01-09 · runs · current

These are all the runs of the three checks, on release builds without link-time optimization. [The rule](../decisions/the-balancers-rule.md) has the model's figures, and [convoy-1](../bugs/6e0c0c2c-convoy-1-sweeps-queue-at-the-rooms.md) has Emberfall's.
The nodes had nine cores to themselves, but the machine's other cores were compiling. When that was looked at, the host withheld 5 to 30% of each core's time.

| check | the longest wait at 6e0c0c2c, in s | with the rule |
| --- | --- | --- |
| `time_festival_with_new_contexts` | 24.9 | 0.6, 2.5, 0.2, 0.1, 0.7 |
| `surge_festival_on_a_node_with_hiccups` | 9.9, which passed | 5.1, 2.8, 0.9, 2.3, 0.6 |
| `time_hot_hall_lands_beside_another` | 10.7, 19.7 | 5.9, 2.4, 4.6, 4.9 |
| the same, for the other halls | 0.3, 6.1 | 4.6, 0.1, 2.2, 1.4 |

**Five more runs of the hot hall's check could not be judged,** since calls were over 2 s late before the kill. Its halls take 80% of a core, which leaves nothing for the host to withhold.
In the two that were traced, lanes fell behind from the first second, before any move. So they did in the second run of 6e0c0c2c. Those overloaded halls then tried other machines, in about a dozen moves that gained nothing. The check's control passed once.

## What to do next

No evening was played, so it is not known whether the rule shortens [its waits](2027-01-09-the-evening-again.md).

1. Make the checks again on a quiet host. Then play `lose-two` and `festival-kill` on both builds, since survivors may now be filled to 0.92.
2. In an evening, look at probation first. By reading, a node that gave its shards up, or lost them twice, stays idle for up to 24 s however overloaded their heirs are. The 78 s followed seven such handovers.
3. Weigh a guest's contexts by the calls that arrive, and not by those that run. A guest at its floor runs too few.
