# audit-2: thousands of timers that write on other shards hardly advance

2027-01-09 · timers, follow-ups, tasks and names · current

**Who found it.** A model that tested timers on real nodes, and had written none of the code.

**How it showed.** A region's timers fell due together, and each wrote to its rooms on other shards. No node failed, but the machine was busy. Of 3,000 timers with one room, about 120 fired a second; of 30,000, two. Of 60,000 with seven rooms, eight fired in 25 s.
A client's event for those rooms had no outcome in 12 s. In the two larger runs a room's own events waited over 10 s, and in the largest a node took 296 MB with `--memory-mib 256`. That breaks P23, P39, P63, P65 and P67.

**Cause.** By reading: a home may have 256 attempts under way, but `Executor::fire_timers` does not ask. Every timer begins an attempt, and their calls, timeouts and dry runs take the time of both lanes.

**Fix.** None has been tried. The bug is open. A full home's timers could stay in the index.

**Tests.** `chime_timers_collide`, expected to fail.

**Cost.** None yet.
