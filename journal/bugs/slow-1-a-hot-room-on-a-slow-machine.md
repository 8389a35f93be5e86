# slow-1: a room that is too hot to split stays on a slow machine

2027-01-02 · nodes, moves and balancing · current

It has [since been fixed](6e0c0c2c-K88-slow-machine.md).

**How it showed.** A main stage [saturated a slow machine for 25 s](../decisions/shedding-in-time.md#left), while a faster one had room.

**Cause.** A move for load's sake must narrow the gap between two shards' events, which is why moves end. A room that is all of its shard's load can't. And nothing tells a shard how fast an idle machine would run that room.

**An attempt that failed.** A room that had saturated its lane alone for 30 s was given to an idle shard, which did not pass it on. That passed the test, and a room that was too much for any machine of the model came to rest.

On six real nodes it did harm. A room was offered 90,000 events/s, and the cluster served about 80,000. The room moved at 34 s, with a pause of 58 ms. From then on the cluster served about 55,000, and the room stayed where it was, by design.
That was one run, on like cores of a busy machine, and why the second lane was slower was not traced. A blind move can lose as much as it can gain, so the code is gone.

**What a fix needs.** The new lane must compare what it serves with what the old one did, and send the room back if that is less, once. The figure is in the offer, but not the shard that it came from, and both are noisy. Until then an operator can `move` the room.
