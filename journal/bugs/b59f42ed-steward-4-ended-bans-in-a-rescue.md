# steward-4: bans that had long ended made a rescue that no cluster took

2027-01-10 · backups · current

**Who found it.** A model that tested the operator's tools at b59f42ed.

**How it showed.** A cluster made 69,000 short bans in three weeks. Its rescue ended with 0, and the restore was refused with `too_many_bans`.

**Cause.** Nodes forget a ban that has ended and is a week old, but the root shard's log keeps it. The rescue took all of that log, so that its machine's clock could cost no ban.

**Fix.** It leaves out what nodes may forget, by the earlier of two times: its own, and that at which the cluster made its last ban. The cluster knew all the rest at that time, so they are within its bound, and one wrong clock still costs no ban. A file that was written before needs a new rescue.

**Tests.** `a_rescue_leaves_out_only_what_has_long_ended_by_two_clocks`, and the slow check `rescue_outlives_ended_bans`.

**Cost.** None.
