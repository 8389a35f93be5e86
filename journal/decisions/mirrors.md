# Mirrors: shards only copy, and gateways assemble

2027-01-01 · events · current

## The problem
A game's client needs the state and its changes. With outputs alone, the author writes every delta by hand, joins them to a first read, and repeats that
after each gap. A mirror promises more than such code ever did: the copy is the state at one stamp, although a view's children may be on several
shards, and although a shard applies events across shards out of the order of their stamps.

## The options
None of the others was built, so there are no numbers for them.

- **Tail the log.** Counters are logged as sums in the order of the log, so some states that it shows never existed. The simulator has this as a planted bug.
- **A publisher at the mirrored context's leader,** which takes one wide read, gathers the other shards' changes, renders the view, and feeds the gateways.
  It renders once, and coalesces before the network. But it is a third party with a protocol to each side, it needs a read without barriers that does not
  exist, and the gateways must still keep a cache, and compare it with a new snapshot after every failover.
- **Let each gateway gather the parts itself.** This was chosen. There is one protocol and one cache, and the engine runs none of the author's code for it.
  The price is that each lane renders for itself, and is sent every effect.

## What made it small
- **A first copy needs no instant.** Cells are read in slices while effects keep flowing, and the gateway applies both in the order of the log. When the last
  slice has gone, the copy is the shard's state at that moment. An intent that is resolved later with an earlier stamp has held its locks all along, so it
  commutes with whatever the copy has. The copy is therefore good for any stamp from then on, with no undo record, no barrier and no large clone.
- **Parts follow the map, and not the data.** A stream is of everything that the shard owns from one context down. So a child that is created needs no
  new stream, and only a move changes the set of streams.
- **A stream is never repaired.** A lost slice, a new leader, a move and a gateway that holds too much all end in a new first copy. The cache is rendered
  again and compared, so clients get only the difference.
- **Entries carry their whole audience,** with the rules of everything above them. A child that leaves sight, a viewer that changes groups, a slow client and
  a client that resumes are then all one comparison of before and after.
- **One question serves four ends:** a first update, `sync`, a connection that another lane hands over, and the probe that tells a quiet view from a stuck one.

## A stamp is signed by its node
During an upgrade two nodes may render the same state differently, so a copy from one is no base for the other's changes. A mirror's stamp has the
watermark for its clock, and in place of a shard a number from its node that is above every shard's. Another node never finds that stamp in its history, and
sends a snapshot. A hash of the view would have allowed resuming anywhere, but would let a player test guesses about hidden entries.

## Numbers
All are from one virtual machine of eight cores.

**Marked, but not mirrored.** A trade in `cargo bench -p emberfall-game --bench events` took 2.57, 2.73 and 2.79 µs before mirrors, and 2.53, 2.70 and
2.64 µs after, in alternate runs. Any difference is within the noise.

**Fan-out.** Five nodes of one core ran ten rooms of 33 players, each at 100 events/s, for 12 s. The runner was patched so that each player of one room had
many mirrors. They shared five connections, so these numbers leave out the cost of a socket for each. The lag runs from a reply to the update that reflects it.

| mirrors | updates | lag at p50, p99 | the nodes' cores | note |
| --- | --- | --- | --- | --- |
| 2,013 | 946,871 | 19, 32 ms | 1.04 | events had a p99 of 9.7 ms |
| 10,032 | 4,135,213 | 19, 74 ms | 1.15 | the runner's one thread was the limit, and events had a p99 of 106 ms |
| 10,032, first version, on one connection | 344,200 | 93, 2,523 ms | 1.72 | see below |

**The simulator.** 2,400 seeds passed. Of 48 seeds, these many caught each planted bug: a watermark that passes intents 42, a `sync` answered from the
cache 46, sums for additions 24, a lost removal 44, a feed before commit 12, and a hidden entry's change sent to all 46.

## What was guessed wrong
- **That a mirror which is behind is rare, and may cost more.** Each one merged the steps that it had missed for itself, so a lane that fell behind got slower.
  The differences since a stamp are now worked out once for all who are there.
- **That the mirrors of a congested connection can be dropped from the queue, and put back later.** They came back in the order of their ids, so on a
  connection with thousands the last ones starved. They now keep their turns. Both were mended together, and the load was spread over five connections at
  the same time, so the table does not say which helped how much.
- **That a `sync` which does not wait for open intents would be easy to catch.** None of 48 seeds did, probably because the watermark waits for most of the
  same intents anyway. That wait is still there, and no planted bug shows that a test needs it.
