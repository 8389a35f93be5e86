# Wide reads, and the order of outputs

2027-01-01 · events · current

## Wide reads
An audit that locked what it read would hold every room for two commits and a resolution, and longer the more it read.

The first idea was to hold nobody: pick a stamp above every shard's clock and read old versions. It fails on real time.
Shard A learns the stamp, and a write there is answered; a write sent *afterwards* reaches shard B before the stamp
does, and is seen without the first. So some hold is needed, of all shards at once, for about a round trip. The second
idea was to hold without waiting for open intents. That fails too, for an intent whose coordinator is outside the
subtree and draws a low stamp late. Both were found on paper.

So: drain the intents that write, hold, draw the stamp, and copy each page before its first change. Nothing proves that
the held shards tile the subtree. A shard without the snapshot refuses the read, which is enough, and makes finding
the shards a mere guess. The first guess followed every entry of every map, and so could wait for a dead machine that
once had a room and no longer did. It now follows only the entries at which ownership ends.

A repeated message could make a second hold after the first had lapsed, and the cut would have taken it for the first.
A hold is now named by the clock at which it began.

## Outputs
The promise is that outputs of conflicting events, and of one client's, keep their order. Locks alone don't give that.

- **One client.** `set_tax` is answered when its coordinator commits, while its outputs still wait in intents. The same
  client's `say` conflicts with nothing there, and would pass them. Answering later would add a commit to every travel.
  Instead, emitting locks a cell that stands for that client at that context. It costs nothing unless there is an intent.
- **Conflicts elsewhere.** Two events conflict on shard A, and both emit on B, where they may be resolved in the wrong
  order. Locking B's outputs would let one traveller at a time into a room. Holding the later *resolution* would make
  a healthy event's locks wait for a stranger's dead coordinator. So only the *outputs* are held, unnumbered, until no
  open intent could emit there with a lower stamp. Emberfall can't produce this case; other applications can.
