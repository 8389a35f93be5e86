# What the checker calls a conflict, and how it finds cycles

2027-01-01 · testing and measuring · current

**The problem.** Stamps agree with real time and with client order only where events conflict. So the checker must
decide what a conflict is, knowing nothing of the game's code. One conflict too many is a false alarm; one too few hides
a stale read.

**Options for conflicts.** Only the last was built; the choice is about soundness, not speed.

1. Demand that stamps follow real time everywhere. Simple, and wrong: two shards' clocks are independent.
2. A lock per context. Wrong too: a `walk` and a trade of the same player commute, and so do two additions to a till.
3. The fields that the game reads and writes. This would copy the implementation, and raise alarms as soon as the game
   learns to keep a running sum.
4. Chosen: the least that *any* implementation must order. Cells are facts ("what `audit` says here"), used in one of
   three modes: read, add, write. A write that changes nothing is a read. A rejection reads only what decided it, and
   when two things are both missing, neither decided it alone.

That these footprints miss nothing is tested: over 60 random runs of 300 events in a tiny world, swapping any two
neighbours that are said not to conflict changes no reply. That they claim nothing extra is argued, and tested for
nine hand-picked pairs only.

**Options for cycles.** Real time has an edge for nearly every pair of events. The usual cure is a chain of extra nodes,
one for each moment, which doubles the graph. But real time is an interval order: of two real-time steps in a cycle, one
can always skip the other. So the graph holds only conflicts and client order, and one pass in topological order carries
"the latest-sent ancestor" along. An event answered before that ancestor was sent closes a cycle. This also settles
several load machines: one exact pass for each machine's own clock, and one for all with a margin of 250 ms.

Groups of events that commute (a thousand reads of the tax, then a change) meet in one junction node, so edges stay
linear in the number of events.

**Speed.** Measured with `emberfall-check FILE` on a made-up history of 20.2 million events (198,000 players, 6,000
rooms, 100 moves, 2 faults; 940 MB on disk, 128 bytes a record in memory), once each, on a busy 32-core machine:

| version | wall | CPU | peak memory |
| --- | --- | --- | --- |
| replay and conflicts on one thread, other checks beside it | 91 s | 142 s | 5.0 GB |
| conflicts in 16 parallel stripes | 57 s | 128 s | 4.7 GB |

The guess was that the model would be the cost. The profile said that the table of cells took 30% of all CPU, and the
model about half of that. The replay is still serial.

**Unknown outcomes.** An unanswered event has no stamp. Searching for a place where it fits is exponential, so the
checker instead marks the rooms that it may have changed, skips replies there that ended after it was sent, and says how
many it skipped. Travel spreads the doubt, so a run should wait for every outcome.

**Runs too large to hold.** A history may follow only some regions. A player who walks in from outside is a stranger
whose items are unknown. Inventories are recorded as a digest that is *linear* in the counts, so the first `inspect`
fixes the digest and every later trade can still be followed. Gold is exact for the whole world regardless, because
the few events that create or destroy it are always kept.

**Waiting.** The protocol gives no number for "a bystander waits". The checker takes 500 ms beside a fault and 200 ms
beside a move, or twice the slowest undisturbed event of the 10 s before, if that is more. So on an overloaded cluster
this check says little; the report prints the limit that it used, and the bystanders' worst p99 in any second.

The first real run passed this check having examined no event at all. Any move in the 10 s before a fault counted as
having possibly put its context on the failed node, and every region is moved during set-up. Now only moves within a
second of the fault count. Since then the count of examined events is the first thing to read in a report.

The first run of `failures.toml` raised one false alarm: spawns that queued behind each other while the world was being
built were blamed on the moves of that moment. Events sent before the first event of play are no longer bystanders.
The limits were not changed.
