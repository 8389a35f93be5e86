# Regions that never settled

2027-01-08 · nodes, moves and balancing · current

**How it showed.** In [the evening](../runs/2027-01-08-the-evening.md), three windows without a fault had a p99 of 487 to 664 ms. In each, one or two lanes of 96 spent over half of their time in the engine, with their usual number of calls.
Those lanes had just been given several regions. From the first failed node's return until the end, about one region a second was moved to keep regions apart, and some of them six times. A lane has a hundredth of all calls, so one full lane decides the p99.

**The causes.**
- A shard counted an offered region only until its next sample, which comes after 250 ms. A region of 6,700 players takes 300 to 500 ms. So a shard that lacked one region took two or three.
- A region that arrived at its owner's shard was not counted at all, since it is no root there. The next review took it for a new one, and placed it elsewhere without a condition. The root's shard thus took regions in and sent them out for good.
- Logging and loading a region was taken for a surge, and the lane shed what it had just been given.

**The fix.** A shard counts what it has agreed to take until that arrives, and keeps what has joined its owner. It takes a busy region for evenness only 1.5 s after the last arrival, and books ten seconds of its work as arrears. A guest takes none.

The model's moves had all ended within a sample, and had cost their targets little. With regions that take 500 ms and bring 0.4 s of work, twelve displaced regions led to these moves in two minutes:

| | moves |
| --- | --- |
| before | 1,654 |
| counted until they arrive, and one at a time | 82 |
| and with arrears | 8 |

The test is `large_regions_even_out_in_one_move_each_and_fill_no_lane`. Four regions stay displaced, since a third would take a lane over its level.
