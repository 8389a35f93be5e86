# One path for every call

2027-01-08 · events · current

It replaces [direct calls](direct-calls.md).

## The problem
A call for a shard of its own lane was *direct*, and became an *open* call if it was slow, redirected or declined, or if one of its client's other calls was. So a lane that fell behind opened all its
calls, explained all of them, and paid half as much again for each. With two million players a quarter of the calls were opened even while the lanes kept up. Ten places had to remember to open a client's
direct calls first. The node counted the same calls again in a queue and a map of its own, and the shard in a third pair. A client's name was hashed up to seven times.

## The roofline
Reading, admitting, routing and answering a call need about 0.15 µs of instructions. The profile of a full lane showed that little of the cost was instructions. A call waits for 5 to 250 ms, and by then
each table's line for it has left the cache. A miss takes 130 ns alone, and 10 ns among sixteen. So what counts is how many tables a call is in, and whether their misses overlap.

## The options
**Keep calls direct for longer,** and encode their replies at the commit. A prototype of that saved 1.4 µs of 13.1. It added a fifth pair of paths, helped neither JSON nor forwarded calls, and left 80% of the slowest calls unexplained.

**Make the open path as cheap as the direct one was.** This was chosen, although it had been tried and given up before. That try kept the tables keyed by names, and took one call at a time.

- Each connection has one table of its clients, which holds their pipelines, their gaps and how far they are answered. A name is hashed once, and all else goes by slots. The node keeps no table: it gives the lane its limit, and is told counts.
- Calls are admitted sixteen at a time, and responses are taken 32 at a time. Each batch first fetches all that it will need into the cache.
- A call is decoded into the memory of one that has been answered.
- A request's id is the serial number of its sending, so one packet's requests have a range of ids. A shard notes when each range came, and nothing for a single request.
- A shard gives its own lane's gateway only the moments of a batch. Stages are worked out when a call turns out to have been slow, and a batch's when its first call does. Between two reviews they are worked out for a bounded number of groups.
- `Overload` lists every reason for which a node answers `overloaded`, with its pause.

**The shard's queue** then cost as much as all the rest. It keeps its rules. Its two maps became indexes whose lines can be fetched ahead, its slabs keep their vacant slots in a list of their own, and calls enter and leave it in groups.
The gateway's table uses the same two parts. One function now starts every group.

Calls still wait in their order of arrival until they would wait for 12 ms, and are only then sorted into the queue. Sorting them all would add that cost to every lane that keeps up, and change no order that anybody could see.

## Numbers
These are µs an event on one node's lanes, from profiles of two builds that ran at the same moment on neighbouring cores, without link-time optimization. Each is one run, on a machine so busy that all costs were about twice
the usual. *The way* is reading, decoding, the gateway, the intake, timing and encoding. The engine's time in the same run is the yardstick, since neighbouring cores differed by up to 40%.

| load | the way, before | after | as a part of the engine's time, before | after |
| --- | --- | --- | --- | --- |
| trades, far too many: one table and batches alone | 6.7 | 5.7 | 0.59 | 0.46 |
| the same, with the new indexes and queue too | 6.6 | 3.4 | 0.66 | 0.32 |
| the same in JSON | 7.4 | 5.2 | 0.76 | 0.51 |
| one room, far too many | 4.4 | 2.9 | 0.43 | 0.28 |
| the game with 83,000 players, far too many | 5.6 | 4.2 | 0.43 | 0.23 to 0.27, in three runs |
| the same, paced at 12,000/s, with stalls | 8.8 | 6.0 | 0.46 | 0.34 |
| two such lanes, offered 24,000/s, with stalls | 13.8 | 7.6 | 0.64 | 0.34 |

In the second row the gateway went from 1.9 to 1.2, the intake from 2.1 to 1.1, timing from 1.1 to 0.5, and reading and decoding from 1.3 to 0.5. The whole node carried 17% more trades, 11% more in JSON, 6% more over TLS where the runner was the limit, and 7% more in one room.
For the game, the difference between cores hid the gain. JSON's decoding went from 2.2 to 1.6, mostly because no parser is set up for a plain key or number.

After those runs the share of calls that a lane means to explain was halved, and the run queue's file is now read only when the thread has been off its core. Neither was measured.

## What was guessed wrong
- **Batches alone left the gateway's own time as it was,** at 2.1 µs. The misses had moved into what could not be fetched ahead: a slab's next vacant slot, and a general hash table's two lines.
- The way is still far above its roofline. A request has about 400 bytes, and is fetched when it is read, when it runs and when it is answered. Numbered names on a connection would shrink it.

## What the change showed
It shifted the simulator's chances, and two scripts then met old bugs. Both were seen to fail before their fixes.

- `a_move_on_slow_disks_pauses_its_room_for_under_300_ms`: the move never ended. Its copy waited until fewer than eight chunks were in flight, and the small chunks of live writes always were more. The copy is now paced by bytes alone.
- `a_machine_that_joins_and_is_destroyed_in_a_blackout_at_once_can_be_declared_lost`: `loom lost` answered that all shards served, because its node had not heard of the newest one's founding. One replica of that shard had
  just had a late packet from the lost node, and so had not taken the declaration. The request now goes on while such a replica lacks it.

The simulator's check of stages took a turn for a moment. A decline from the lane's own engine now leaves in the turn that made it, which may have run slow handlers. The check now goes by when a call was read and when its reply left.
