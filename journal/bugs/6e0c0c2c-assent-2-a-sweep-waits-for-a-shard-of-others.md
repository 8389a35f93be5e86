# assent-2: a sweep waits behind sweeps that need a dead shard

2027-01-09 · nodes, moves and balancing · current

**Who found it.** A model that tested [the turns of sweeps](6e0c0c2c-convoy-1-sweeps-queue-at-the-rooms.md) on real nodes, and had written none of the code.

**How it showed.** One shard stayed down, and 20 new events a second told a context there and 20 living ones. Events that told only the living ones took from 6.5 s to over 10 s, in two runs of two. At 9a5f1701 they took 0.03 s.

**Cause.** Each new sweep that needs the dead shard holds a turn until it times out, and a rest as long follows. They come faster than that, and older ones go first.

**Fix.** An engine [remembers silent shards](6e0c0c2c-types-10-a-query-waited-for-a-stranger.md). A young sweep that is about to call one gives up its turn, and begins a dry run. So does a branch, since it may be a sweep's. The other events take 0.04 s.

A first version did that only in an event's first attempt. A sweep that had once timed out behind another's locks then took a whole turn again, and others waited 7 s.

**Tests.** `a_sweep_does_not_wait_behind_those_that_need_a_failed_node`, and the check `assent_sweep_waits_for_a_shard_of_others`.

**Cost.** A shard at which a call only waits for a lock may be taken for silent. Another event then makes a dry run in vain, up to four times.
