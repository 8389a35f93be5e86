# Tokens after a machine's sleep

2027-01-10 · security · current

**Problem.** The cluster's time is an offset from the monotonic clock, which stands still while a machine sleeps. With that clock held back by 6 s, a token that had expired meanwhile passed, over HTTP and on an open socket.

**A wrong guess.** The gap seemed to end at the first lane's next tick. But the readings of the other nodes' clocks are offsets too, and look fresh after a sleep. They outvote the node's own clock until new ones come, or for 10 s.

| option | verdict |
| --- | --- |
| Read the count of sleep for every call | It adds two readings of clocks to the hot path. |
| Shift the peers' readings by the sleep | One that came between the waking and the tick would be shifted twice, and the time does not fall back at once. |
| **Count the sleep as time in dispute** | Chosen. A token that may have expired gets `unavailable`, as when clocks disagree. |

Before the tick, a jump of the wall clock against the monotonic one gives the sleep away. A turn has read both already, so the count is read only after such a jump.
The lane's dispute ends after 20 s, or else a machine whose own clock is fast would doubt tokens for good.

The tests are the `machine_sleep_` checks. Both failed before the change.
