# The balancer's rule

2027-01-09 · nodes, moves and balancing · current

## The problem

The balancer decides by estimates, and each of them has a reason to hold back: a shard is being filled, a lane is catching up, a destination would pass its ceiling. Each reason was added to stop needless moves.
Testers then found loads that keep one reason true for as long as they like. Calls waited 11 to 25 s beside idle nodes, and two rounds of better thresholds had not ended that.

## The rule

**No lane stays overloaded for more than a few seconds while another has room for some of its work.**

`no_lane_stays_overloaded_while_another_has_room` plays 400 seeds in the balancer's model. Each has 3 to 16 lanes, rooms of random sizes, and rises, kills, returns, hiccups, starved and slow machines, operators' moves and moves that fail.
The model's own figures judge it. A lane is overloaded if it needs 2% more than it has. Another has room if it keeps up, and rooms worth a tenth of a core would each leave it under 70%. The limit is 9 s.

## The options

| | result | |
| --- | --- | --- |
| A condition on each exception | Three trial patches passed three checks. Each new exception would need its own | no |
| Estimates without exceptions | Not built. [Their entry](balancing-by-work.md) has the hundreds of moves that they prevent | no |
| A second path that goes by idle time alone, and asks no estimate whether to act | Below | **chosen** |

## What each step gained

Each row adds to the one before. The limit was 8 s until the last row, and the model was corrected twice, as the table says.

| | seeds that break the rule | the older tests of stillness |
| --- | --- | --- |
| 6e0c0c2c | 163, some for over a minute | pass |
| Overloaded after 2 s, or 6 s while events are owed. Ceilings, fills and holds yield | 22 | two fail |
| No excuse from the third stall on. The model gave guests their floor, and stopped charging overhead during a hiccup | 14 | one fails |
| No excuse for a stall of over 2.5 s. A full lane folds nothing | 7 | one fails |
| No excuse if the lasting load is over 1. A lane that declined is passed over | 3 | one fails |
| Only cool lanes are used while one short stall may explain it. In the model, a lane with 50 ms of backlog no longer counts as room, where that had been 300 | 1 | one fails |
| 7 s in place of 6, with a limit of 9 s | 0 | pass |

The last step is a threshold, and it is there because a full lane can't see its backlog, which waits at the clients. A lane at 89% takes 6 s to get over a stall of 2 s, and looks just like one whose load has risen.

## What it costs

These are the moves in minutes 2 to 4 of a steady, uneven load on 12 lanes, summed over 20 seeds. A stall halves a lane's work for 2 s in every 19. "Without" is the same code with the second path switched off.

| share of the capacity | without | any lane under 0.88 is room | under 0.76, unless a node has failed (**chosen**) |
| --- | --- | --- | --- |
| 50%, with or without stalls | 0 | 0 | 0 |
| 70% | 0 | 0 | 0 |
| 70%, with stalls | 3 | 14 | 12 |
| 80% | 172 | 235 | 228 |
| 80%, with stalls | 33 | 70 | 44 |
| 90% | 1,105 | 1,083 | 1,169 |
| 90%, with stalls | 110 | 779 | 107 |

The first minute had fewer moves, so all four minutes had 4,439, against 4,514 without. Neither version comes to rest from 80% on.

## Wrong guesses

- That counting the events which a stall put off tells catching up from overload. A lane has no usual rate when its load has just begun, and made 70 moves at a cold start.
- That the emptiest lane is the one to ask. If its record is stale it declines, and is the emptiest again in the next round.

## Left

- Subtrees are weighed by work, not by bytes. While a huge region is copied, its rooms can't leave by themselves.
- A round has 128 moves. Many thousands of equally cool contexts under one owner therefore spread slowly.
- A node on probation leads no shard, so it is no destination however idle it is.
