# audit-1: a slow clock ends records, tasks and bans early

2027-01-09 · timers, follow-ups, tasks and names · current

**Who found it.** A model that tested wrong clocks on real nodes, and had written none of the code.

**How it showed.** Of three nodes one was down, and another restarted with a clock that was behind. Seconds later the third returned, and the clock was set right.
With an error of four days, a feed that keeps three lost its first 20 records, all confirmed. With two hours, a task whose deadline is an hour was parked, and an answered ban of an hour held at no node. That breaks P35, P147 and P154.

**Cause.** A node that has never seen most clocks agree takes the earlier of two. A timer's wait allows for the later clock. A feed's segments, a task's start and a ban's end are dated by the earlier one alone, so they are overdue once the time comes right.

**Fix.** None has been tried. The bug is open. Whatever must last for a time could count from the latest time that the clocks allow.

**Tests.** `chime_slow_clock_drops_facts`, `chime_slow_clock_parks_a_task` and `chime_slow_clock_voids_a_ban`, expected to fail.

**Cost.** None yet.
