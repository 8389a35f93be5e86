# count-1: a retry that its node had repeated counted nothing

2027-01-10 · operator's tools · current

**Who found it.** A test on a starved machine, once: `loom tasks retry` counted none of 70 tasks.

**How it showed.** In the simulator, a leader that dies before it has answered makes every retry or discard count nothing. That the starved machine met a change of term is inferred, since no log of that run is left.

**Cause.** A node sends an operator's request again when the term changes. Such requests had no retry records, so the second run found its work done.

**Fix.** A retry or a discard leaves a retry record at its address, and a repeat gets the recorded answer. So a repeat also no longer retries a task that has been parked again meanwhile.

**Tests.** The scripts `a_retry_that_the_node_repeats_counts_the_dead_letters_that_it_has_sent` and `a_retry_that_the_node_repeats_counts_the_tasks_that_it_has_let_go_on`.

**Cost.** One small record for each request, for a retry window. A request is not refused if the records' quota is used up, and then has none.
