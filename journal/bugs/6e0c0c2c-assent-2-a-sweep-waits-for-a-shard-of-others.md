# assent-2: a sweep waits behind sweeps that need a dead shard

2027-01-09 · nodes, moves and balancing · current

**Who found it.** A model that tested [the turns of sweeps](6e0c0c2c-convoy-1-sweeps-queue-at-the-rooms.md) on real nodes, and had written none of the code.

**How it showed.** One shard stayed down, and 20 new events a second told a context there and 20 living ones. Events that told only the living ones took from 6.5 s to over 10 s, in two runs of two. At 9a5f1701 they took 0.03 s.

**Cause.** Each new sweep that needs the dead shard holds a turn until it times out, and a rest as long follows. They come faster than that, and older ones go first.

**Fix.** None has been tried. The bug is open. A sweep could begin with a dry run while others of its rota wait for a silent shard.

**Tests.** `assent_sweep_waits_for_a_shard_of_others`, expected to fail.

**Cost.** None yet.
