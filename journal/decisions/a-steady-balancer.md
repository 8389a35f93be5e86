# A balancer that keeps still on shared machines

2027-01-10 · nodes, moves and balancing · current

## The problem

Under a steady load, 800 nodes on 40 virtual machines made 2,664 moves in 200 s, and 27,182 in a later run with a festival. Two in five were folds.
Twelve full machines made 11,000, though no lane had room. In both, lanes waited for a core for a third of their time or more.

The balancer took those waits at face value. A lane with 14% of work that waited for 45% of its time thought that it was full. But most of such waits
come at wakeups, so more calls would only make its turns longer. The waits also come and go within seconds, and each swing was a reason to shed or to fold.

## What was tried

The model of the balancer's tests got lanes whose share of a core changes about every 5 s. *Crowded* is 80 lanes with 0.3 to 0.6 of a core, of which 30 have 0.2 of work.
*Full* is 48 lanes with 0.4 to 0.95, and 0.58 of work each. The figures are moves in 200 s.

| | crowded | full | seeds of 400 that break [the rule](the-balancers-rule.md) |
| --- | --- | --- | --- |
| as it was | 1,596 | 1,172 | 0 |
| only: shed by the usual capacity, which ignores a loss for 30 s | 148 | 691 | 4 |
| only: take work by the lowest capacity of a minute | 817 | 14 | 16 |
| both | 102 | 6 | 10 to 21 |
| and a lane that runs unhindered now takes an overloaded one's work | 102 | 109 | 2 |
| and waits count in full only while the lane falls behind | 146 | 102 | 3 |
| and a starved lane has no excuse for being full, and sheds only what will not fit again | 315 | 227 | 0 |
| and it folds by the capacity that overloaded it, for five minutes; *unhindered* means under 2% of waits | **112,** and no fold | **24** | 0 |

The last figure for *full* comes after 60 s of settling, and the others after 30 s. With 0.35 of a core or more, no crowded lane is ever overloaded, and nothing moves.
The model has no waits at wakeups, so it can't show what the sixth row gains.

On real processes, 40 nodes on six cores of a busy machine made 1,456 moves in 50 s before, and none after. The worst p99 was 3,146 ms and 475 ms. That is one run each, beside other work.
[800 nodes](../runs/2027-01-10-800-nodes-after-the-cures.md) went from 27,182 moves to 937, with a festival and failures.

## Wrong guesses

- That narrowed windows show when a starved lane falls behind. A lane that is 2% short takes 20 s to narrow them. What shows it at once is that no turn has left its queues empty.
- That a cluster should count as full from a mean load of 0.92. That left overloaded lanes beside ones with room.
