# heir-3: on slow disks each new leader deposes itself while it opens its engine

2027-01-10 · replication · fixed

**Who found it.** A model, on real processes.

**How it showed.** With 20 segments and 80 ms for a read, one killed leader was followed by about one term a second, for as long as the reads stayed slow.

**The cause.** An engine opens on its lane, and lists the pages of its timers there. That read a directory of every segment. The lane sent no heartbeat meanwhile, and the watchdog vouched only once for a lane that waits for its disk.

**The fix.**
- The side job that loads a segment's index also reads the keys of its tables. So the reads of opening no longer grow with the number of segments.
- The watchdog vouches for up to 5 s for a lane whose reads keep ending. That covers the tables themselves, and whatever else is read on a lane.

**The cost.** Loading a segment takes two reads where it took one. A leader whose own disk alone is slow keeps its lead through a turn of up to 5 s, where it lost it after about half a second.

**What remains.** A sweep or a move still lists contexts on the lane, with a read for each segment. If that takes over 5 s, it still costs the lead.

**Tests.** `a_cold_leader_lists_its_tables_without_a_read`, `a_lane_whose_slow_reads_keep_ending_is_vouched_for_after_each_but_only_for_a_while`, and `disk_cold_leaders_depose_themselves`.

**It is still open.** The check passed five times of five with the dev profile's programs, just after the fix. With CI's optimized programs it failed once under load on 81b308bf, and twice of twice on a quiet machine on cbba5fa2: a call waited over 25 s, and 17 to 21 terms began.
The seeds were 228031079 and 670744362. Whether the profile or a later change makes the difference has not been traced. The check is `slow`, and has yet to get its mark as an open bug back.
