# gate-1: a process of CI escaped the cores that it was given

2027-01-09 · tests · current

**Who found it.** A model, in one run of CI on a busy machine.

**How it showed.** `test_a_background_step_leaves_a_timed_step_its_core_and_gets_it_back` waited a minute for a step to lose a core.

**Cause.** Inferred, not shown. The scheduler set affinities only when the steps changed. A fork that is under way then has the old cores, and is not yet listed.

**Fix.** It sets them again every second.

**Tests.** That test, unchanged.

**Cost.** One pass over the processes each second.
