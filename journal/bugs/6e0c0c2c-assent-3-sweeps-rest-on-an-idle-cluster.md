# assent-3: sweeps rest although nothing else waits

2027-01-09 · nodes, moves and balancing · current

**Who found it.** A model that tested [the turns of sweeps](6e0c0c2c-convoy-1-sweeps-queue-at-the-rooms.md) on real nodes, and had written none of the code.

**How it showed.** An otherwise idle cluster got 100 conflicting sweeps of eight children a second, for 6 s. In two runs, 125 and 35 of the 600 had no outcome in 10 s. At 9a5f1701 the slowest took 0.14 s.

**Cause.** By reading, sweeps that conflict go singly, and each rest lasts at least a sixth of a timeout, or 17 ms. So under 60 end in a second once there is a backlog, however short they are, and although the children have no events of their own.

**Fix.** A rest allows for a commit no more than the turn has taken, since that had one too. In one run of a debug build on a busy machine, all 600 ended, and the slowest took 5.9 s. Conflicting sweeps still got only a third of the time, and a later run left 139 without an outcome.

So a shard now tells a coordinator, once a second at most, that other events wait for its locks or barriers. Its sweeps rest only for 3 s after such word. The next turn also begins at once, and not at the next tick. The slowest of the 600 took 1.1 s.

**Tests.** `sweeps_do_not_rest_while_they_hold_nobody_up`, and the check `assent_burst_of_sweeps`.

**Cost.** One more kind of message between shards.
