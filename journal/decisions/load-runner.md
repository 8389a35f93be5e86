# The scenario runner: threads own rooms

2027-01-01 · testing and measuring · current

**The problem.** The runner must offer 1.5 million events/s from 2 million clients, and 200,000 in one room, without its
own delay showing in a p99 of 25 ms. It must also know who is in which room, or trades and travel are rejected and the
benchmark measures rejections.

**Options.**

1. *A task for each player, on the Rust client.* The simplest, but it costs a task wake-up and a channel for each event.
   Not measured.
2. *Threads own players.* No thread talks to another, and a hot room spreads over all of them. But a room of 33 players
   over 12 threads leaves each with under three, so a trade's partner is hardly drawn "from the room", and every thread
   talks to every node. Rejected on that arithmetic; not measured.
3. *Threads own rooms* (chosen). Each has a run of neighbouring rooms of equal load, and a traveller is handed to the
   next thread once it has nothing open. The draws are exactly those of `docs/emberfall.md`. The price is that one room
   gets one thread.

**Measured**, against `examples/echo.rs`, a server that only answers, on a 32-core machine that was also compiling
(load average about 20), with `--no-check`:

| scenario | threads | events/s | p99 | runner's CPU an event |
| --- | --- | --- | --- | --- |
| `full-peak.toml --seconds 10` | 12 | 1,499,524 | 1.6 ms | 2.6 µs |
| `trade-hot.toml --rate-scale 2 --seconds 15`, last window | 1 busy | 400,041 | 1.9 ms | 1.9 µs |
| `festival.toml --rate-scale 3 --seconds 80`, last window | 6 | 617,951 | 3.3 ms | 3.0 µs |
| `trade.toml --encoding json --seconds 14`, last window | 5 | 599,737 | 7.3 ms | 3.6 µs |

So one room can be offered twice its target. Beyond some 500,000 events/s in a room the runner will be the limit, and
will say that it lagged.

The aim was to allocate nothing for an event. It still allocates for the path, the arguments and the reply, because it
uses the checker's description of an event and the protocol's own codecs. Allocation was about 16% of the profile, and
drawing a player, which misses the cache, 22%. The targets were met, so a second encoder was not worth keeping correct.

**The tick.** Calls gather for 1 ms and leave as one frame a link, as a game's gateway would send them. Replies are read
as they come. That puts a floor of about 0.7 ms under every p50 and 1.2 ms under every p99, which is left in the
figures: latency runs from when an event was due.

**Open-loop, with one bound.** A client may never skip an open event, so under a lasting overload its backlog would grow
until the runner's memory ended. A player with 256 events open sends no more. These are counted and printed in the last
line, since leaving them out silently would flatter the p99.

**Its own histogram.** The report wants a p99 for every node and second. With `hdrhistogram` at two digits that is
several kB each by arithmetic, for 800 nodes, hundreds of seconds and each thread. Forty lines that store only the
buckets between the shortest and the longest value do it in a fraction of that, and serialize for `merge` as they are.
