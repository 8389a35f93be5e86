# heir-2: a failover waits for the heir's step of warming up

2027-01-10 · replication · fixed

**Who found it.** A model, on real processes.

**How it showed.** With 30 ms for a read, an heir won its election at once, and served 16 s later.

**The cause.** A step of warming up builds up to 2,048 pages, and the side job that takes it has the tail. A leader could not serve until that came back.

**The fix.** Once a replica should be ready to lead, its step's reads of segments fail at once, and the step ends. The pages that it has not built stay cold.
A bound on a step's time would have cost each takeover that time, and a single page can take many reads.

**The cost.** None that is known.

**Tests.** `an_heir_that_takes_over_does_not_end_its_step_of_warming_up`, and `disk_failover_waits_for_warming`.
