# Figures and checks after the second redesigns

2027-01-08 · runs · current

These follow exact counts of garbage, warm heirs, pinned lanes, fewer turns, moves in one commit and logged cuts. The build was 7cf1e448 with the first versions of yielding repair and of links that last.

## Speed

It and efc0df5e ran alternately, three times each, on 32 cores of an AMD EPYC, unchecked, with the data in memory. The first row measures 17.5 s, and the others 7.5 s. The host withheld up to 0.56 cores from the new build, and 0.02 from the old.

| | efc0df5e | now |
| --- | --- | --- |
| two million players on 24 cores, lanes of 2,100 MiB, offered 1,500,000/s | 452,000 to 510,000/s | 1,188,000 to 1,324,000 |
| `trade.toml`, offered 2,000,000/s, eight cores | 660,000 to 726,000/s | 579,000 to 850,000 |
| `one-room.toml`, offered 500,000/s | 105,000 to 124,000/s | 120,000 to 133,000 |
| the game at 300,000/s | 22.1 to 23.3 µs; 7.7 KB a player | 18.8 to 22.3 µs; 14.4 KB |
| its p99, but for one window of each | 11 to 15 ms | 18 to 39 ms |

Each build had its own runner. The new one paces its frames, and in the first row gives each node four cores of its own, where the old nodes shared all 24. So that row's gain is not the nodes' alone.

The counting build of `cargo xtask pgo` had spent over ten minutes in its fat link when it was stopped. It now links without optimization, and a flag gives the second build the fat kind.
On a crate of one function the names still agree. The command has not yet been run to its end on Emberfall.

## The promises

A model that wrote none of the code ran each scenario once, on 20 cores, while compilers used the other twelve. 28 held, and none lost, doubled or misanswered an event. `flood` could not be judged, and `mirrors` and `blackbox` were not run.

- `festival-kill` broke P40 with 1,139 ms, as the killed node returned and 40 rooms moved. Events took 713 ms before any fault, so the balancer may shed too late.
- `no-spare` broke P40 with 506 ms, as a cut of two nodes healed.
- `lose-two` held, but had calibrated itself to 174,000 events/s, where the run that broke P39 earlier had 232,000.

410 fresh seeds passed, from 8100000. The last 310 ran on a build with a trial that was not kept.
