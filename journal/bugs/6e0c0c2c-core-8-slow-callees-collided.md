# core-8: events that called one slow method took many times as long across shards

2027-01-09 · events · current

**Who found it.** A model that tested real nodes, and had written none of the code.

**How it showed.** Four events called a method of 0.8 s that writes a value at its end. They took 20 to 29 s, and 3.2 s on one shard.

**Cause.** There were three. Each release of the lock had all waiters run up to it again. An answer waited for a commit behind further slow runs. And callers took the busy shard for a silent one, and threw finished work away.

**Fix.** A slow job remembers the access at which it had to wait, and is not run while that is still locked. After 100 ms of branches, a shard runs no further one until it has committed. It also tells the callers of its waiting branches, and one that holds nothing waits on. The four take 4.9 s and six runs.

**Rejected.** A watchdog's word that a lane is busy reaches only the nodes that share a shard with it. A pause that ended in the turn of the commit left 11 runs, since a turn's messages leave at its end.

**Tests.** `slow_callees_that_conflict_run_twice_each`, and the check `core_slow_callees_collide`.

**Cost.** Jobs that are ready wait for one commit after a slow branch. Each of these events but the first may still run twice, since only a run finds its lock. Forty of about 0.1 s took 101 runs and 10.5 s. `slow_callees_that_conflict_run_once_each` is expected to fail.
