# seeds-3: a shard went on counting parked tasks that had left

2027-01-10 · tasks · current

**Who found it.** The simulator's seed 6500000035 with `--backups`, on the first version of [K10's second attempt](6e0c0c2c-k10-comparing-images.md). That patch only made checkpoints slow.

**How it showed.** `status` counted 196 parked tasks for good, and 164 were listed. None was lost.

**Cause.** A shard forgot the tasks of departed contexts at its tasks' next turn, by asking which contexts it still owned. Tasks get no turn while checkpoints are behind, but moves go on. In such a second a hall moved away, one of its players left it there with 32 parked tasks, and the hall came back. The shard owned the address again, and kept the 32.

**Fix.** The source forgets a subtree's tasks as it gives the subtree away. Postponed work has the same lazy rule, but an entry of it ends at its next try.

**Tests.** `a_shard_that_may_start_no_event_forgets_the_tasks_that_move_away`, which failed before.

**Cost.** None.
