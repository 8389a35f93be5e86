# Overload: wait rather than refuse, and refuse a flood early

2027-01-01 · flow control · replaced by [Windows, and one queue](windows.md)

All figures are from one machine at a load average of 60 to 150, with the run at raised priority and its data in memory.
[A later entry](waits-when-saturated.md) takes up what was still missed. Compare rows, not machines. The engine also became cheaper between rows 2 and 3 of the first table.

## The whole cluster is overloaded

`overload.toml` shortened to 20 s of overload, `--rate-scale 2 --max-open 16`: 600,000 events/s offered to five cores.

| | replies/s, first and second 10 s | retries | longest wait | p99 10 s after the end |
| --- | --- | --- | --- | --- |
| 1. refuse after 0.5 s, equal shares | 180,000 and 118,000 | 6,074,000 | 35 s | 3,736 ms |
| 2. refuse after 2 s, shares by length, a client stays in one queue | 191,000 and 148,000 | 4,111,000 | 23 s | 24 ms |
| 3. half of the service to the oldest, refuse after 3 s | 251,000 and 229,000 | 50 | 6.4 s | 17 ms |

- **Refusing was the load.** One refusal failed twelve later calls of its client on average, and all came back 50 ms later.
  A queued call costs nothing, so calls now wait for as long as the 5 s to answer allow, and a refusal asks for a long,
  random pause.
- **Queues broke pipelines.** A client's walk and trade have different homes. The later call often came up first, and was
  bounced. A call now joins the queue of the call that it follows.
- **Fair shares starved popular rooms.** Thousands of players' queues each got as much as a room's. Giving a queue an
  eighth of its length, up to 128 calls, was not enough (row 2): some calls waited for the whole overload. Serving the
  oldest with half of the budget ended that.
- **The gateway sent every call again after a second**, which doubles a queue that is longer. It now waits twice as long
  as the slowest recent answer, and scans its table in parts.

- **A read starved.** A waiting event kept younger ones from its cells for 100 ms, in case the holder's shard was silent.
  Under overload every intent lives longer than that, so a `look` let new travellers pass for ever. The allowance now
  doubles each time. It was found by reading, after the first waits over 10 s in a checked run were `look`s.

The whole minute, checked and on a real disk, just before that last fix: 162,000 to 183,000 replies/s in every window, a
longest wait of 3.1 s in the 10 s after the end, and then a p99 of 39 ms.

**Still missed:** the checker's `waits` and `moves` break in such runs, with waits of up to 29 s before that fix and 19 s
in a short run after it. We think that the clients' 320,000 open calls collect at whichever node is slowest, which needs
about 7 s to run that many; the refusals that follow add their pauses. Row 3 was a run in which that hardly happened. The
balancer also makes 200 to 300 moves meanwhile, with pauses of up to 540 ms. Whether they help was not measured.

## One context is flooded

`region-flood.toml`: 250,000 clients with one grant each, on the same sockets as the players. Goodput is of grants.

| | goodput | p99 of play |
| --- | --- | --- |
| a. refuse arrivals while the oldest has waited 2 s | 1,000 to 6,000/s | 1,065 ms |
| b. run as many as are read; the rest stays in the socket | 111,000 to 121,000/s | 2,916 ms |
| c. read faster than calls are run; queue up to 100,000 | 41,000 to 43,000/s | 203 ms |
| d. the same, with a flooded queue kept to 8,192 | 38,000 to 45,000/s | 221 ms |
| e. the same, and the gateway refuses for 25 ms after each refusal | 62,000 to 71,000/s | 170 ms |
| f. the same, kept to 32,768 (chosen) | 52,000 to 58,000/s | 143 ms as it starts, then 40 to 63 |

- (a) was our own mistake, and never recovered. Admitting by the age of the oldest lets in a burst that is stale long
  before it is served. Stale calls are now refused when they come up.
- (b) has the best goodput, and makes every client on the socket wait behind the flood.
- We guessed that (c) was slow because long queues fall out of the cache. (d) shows that was not the main cost: a profile
  had 45% of the lane in the gateway, at 3 µs for each call that it opened only to have it refused.
- (e) took a room at 20,000 events/s that was 0.4 s behind for a flood, and its long pause made that room's players wait
  3.7 s in a sudden festival. Hence (f).

**Still missed:** goodput in a flood is about half of (b)'s, not within 20% of its best, and play's p99 is not 25 ms.

## A festival

Killing the main stage's node at the peak of `festival-sudden.toml` left throughput at 209,000 events/s; an earlier kill in
the demo had cut it from 115,000 to 17,000. The sudden rise was back under a p99 of 50 ms three and seven seconds after
its end, in two runs, with later seconds above that.

**Still missed:** `festival.toml`, at a load average of 105 to 158 with the runner lagging in 84 of its seconds, had
streams over 50 ms in six windows (328 ms at worst), and broke `moves`, as did both sudden runs. The first violations that
it listed came as rooms folded back: events elsewhere waited 233 ms. A shard takes up to 32 arrivals at once, with a
megabyte in flight for each, which may be the cause. That was not looked into.
