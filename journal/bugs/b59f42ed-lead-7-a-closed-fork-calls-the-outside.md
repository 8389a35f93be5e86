# lead-7, K228: a torn fork that kept players out still called the outside

2027-01-10 · backups · current

**Who found it.** A model that followed up known issues of b59f42ed.

**How it showed.** A fork of snapshots from different moments was found torn, and served only operators. Within 3 s it had tried a pending charge.

**Cause.** Only gateways and retirements heeded that a fork is unproven, and no engine did.

**Fix.** A lane tells each engine when it starts, and when the fork opens. Until then no try of a task begins. Deadlines go on, so a task that has waited too long is parked and not tried with a forgotten key. Timers and follow-ups still run, since they reach nothing outside the fork.

**Tests.** `forks::a_torn_one_tries_no_task_until_it_is_opened` among the command's tests, and the check `closed_fork_tries_a_task`.

**Cost.** The tasks of a whole fork wait for the seconds in which it is proven. So do those of a cluster that is closed after an upgrade from format 9 or earlier.
