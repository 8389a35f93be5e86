# Shedding in time, and staying still

2027-01-01 · nodes and the cluster · replaced by [Balancing by the work that calls need](balancing-by-work.md)

**Problem.** A sudden festival saturated its lane for seconds, moves paused for 350 to 700 ms on separate machines, and a
cluster that was warm everywhere made thousands of moves. [`docs/cluster.md`](../../docs/internals/cluster.md) has the rules that came of this.

**How we looked.** A throwaway patch logged every sample of every balancer, each step of each move, and each turn over 20 ms.
Local runs shared 16 processors with builds and simulations, so their latencies differ more by the minute than by the
code. Each figure is one run. The runs on 50 machines are in [`docs/performance.md`](../runs/2027-01-02-performance.md#many-small-machines).

## What the traces showed

| cause | evidence | what we did |
| --- | --- | --- |
| Shedding began when the lane was hot already, and moves take CPU. | In `festival-sudden.toml` the source fell from 50,000 events/s to 25,000 while it shed, and stayed saturated for 6 s. | Three rises in a row are a surge, and it plans for 3 s ahead. |
| Eight moves at once, all to one shard, each seven messages in a row. | 25 moves a second, where 200 rooms had to go in 5 s. | 32 at once, dealt out over up to eight shards: 125 in half a second. |
| Two chunks were copied in a turn, however long it was. | With turns of 45 ms, one room was copied in each; the main stage took the other chunk. | A chunk for every 3 ms of a turn, up to 16. |
| The queue of a room that had left waited its turn, only to be redirected. | Found by reading, after a pause of 44 ms was seen as 451. | It is redirected at the handover, which also no longer waits for room in the log. |
| Rooms were frozen for destinations that could not answer in time. | On a starved machine, 174 moves timed out while frozen, against 335 that got through. | The freeze waits for a quick round trip. |
| A saturated lane read as 75% busy. | On a one-core machine, turns of 30 to 70 ms came back to back. The measure was capped at twice the lane's own CPU time. | The cap is threefold. |
| All borrowers folded at once. | Folds paused for 326 ms at p99, and hot moves for 199. | An owner takes back ten a second: 238 and 116 ms in the next two runs. |

The destination also builds up to 4,096 pages as they arrive, so that waiting calls need not load them. That was not measured alone.

## `festival-sudden.toml`, on one machine

| code | cores that the nodes got | worst window's p99 | longest wait | check |
| --- | --- | --- | --- | --- |
| before | 6.3 | 2,327 ms in the rise; 4,915 later | 7.1 s | *moves* broken |
| surges, and 32 at once | 6.9 | 60 ms | 235 ms | passed |
| and the quick round trip; 75 s, data in memory | 3.6 | 336 ms | 1.0 s | *moves* broken |
| and a horizon of 3 s | 4.0 | 20,709 ms | 26 s | *moves* and *waits* broken |
| and copying by the length of a turn | 4.9 | 8,782 ms | 15 s | *moves* and *waits* broken |
| the final code | 4.2 | 1,475 ms | 3.0 s | *moves* broken |
| the second row's code again, two minutes later | 4.9 | 7,012 ms | not noted | *moves* and *waits* broken |

The same code had 60 ms and 7,012, so these rows say more about the machine than about the code. It needs a quiet one.

## Staying still
A fixed threshold on a noisy figure is crossed some day by every warm shard. So the excess is summed over time, the limit
follows the cluster's mean, and a shard whose events are steady bears more.

- In the model, six lanes at 60, 70 and 80% that stall for checkpoints make no move after 20 s. The first attempt made 250,
  because catching up after a stall looked like a rise. **This was not shown on real processes:** both tries, one with the
  old code and one with the new, were swamped by other work on the machine.
- `steady.toml --seconds 90`: 58 moves, the last at 7 s. `hot-move.toml --seconds 60`: 38 hot moves, all in one round, and no
  fold. A slow arrival had been taken for a rise; that was mended, and not run again.

## Wrong guesses
- **That a steady shard can bear 78% anywhere.** One sat at 80% for 15 s beside lanes that averaged 35%, and then a repair made
  its events wait 1.5 s. In a cool cluster it now bears 66%.
- **That fewer moves at once are gentler.** With four at once, the festival's first shedding went from a p99 of 211 ms to 860
  and 1,180: it began at the same load and took longer. (The intake changed in between too.) Four are enough only if they begin sooner, so a rising shard in a cool
  cluster sheds at 50%. Each finished move also lowered the estimate of the CPU, so a saturated lane did not hurry.

## New regions
They were placed at the next sample, eight at a time. Now it is in the turn that creates them, 32 at a time, and the runner no
longer waits. With 300 regions and 400,000 players on ten lanes, filled at once, the 270 regions that had to leave did so within
2 s. Holding writes beneath a context that awaits its place would make that certain, but it stalls every client that
creates a context and uses it; it was not built. [Two million players](../runs/2027-01-01-separate-machines.md) were set up in 11 to 15 s.

## The checker
Each move scanned all events of the 10 s after it for its own, and all disturbances near it for each slow event. Both are now
indexed by part of the world and by time, and the events that a move held up are counted only for the violations that are shown.
A run of 5 million events and 273 moves went from 84 s to 12 for all checks, with the same report to the byte. So were the
reports of 20,000 random histories. A made-up run of 27 million events, 4,200 moves and a p99 of half a second takes 32 s.

## Left
- A main stage of 20,000 events/s saturated a slow machine for 25 s, while another ran 39,000 on 39% of its core. Moves go
  only towards fewer events, which ends them, and so never to a faster machine.
- Shedding still costs the source far more than the copying explains. Forwarding the calls of rooms that have just left is the suspect.
