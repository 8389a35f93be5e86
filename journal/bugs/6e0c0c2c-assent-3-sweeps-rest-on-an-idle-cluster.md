# assent-3: sweeps rest although nothing else waits

2027-01-09 · nodes, moves and balancing · current

**Who found it.** A model that tested [the turns of sweeps](6e0c0c2c-convoy-1-sweeps-queue-at-the-rooms.md) on real nodes, and had written none of the code.

**How it showed.** An otherwise idle cluster got 100 conflicting sweeps of eight children a second, for 6 s. In two runs, 125 and 35 of the 600 had no outcome in 10 s. At 9a5f1701 the slowest took 0.14 s.

**Cause.** By reading, sweeps that conflict go singly, and each rest lasts at least a sixth of a timeout, or 17 ms. So under 60 end in a second once there is a backlog, however short they are, and although the children have no events of their own.

**Fix.** None has been tried. The bug is open. The rest could allow for the measured commit, and not for the least timeout.

**Tests.** `assent_burst_of_sweeps`, expected to fail.

**Cost.** None yet.
