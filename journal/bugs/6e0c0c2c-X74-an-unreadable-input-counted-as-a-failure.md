# X74: a task's try counted as failed at a build that could not read its input

2027-01-09 · tasks · current

**Who found it.** A model, by reading the code and the manual.

**How it showed.** In a rollout, an old node backed the task off and parked it.

**Cause.** The try reported an ordinary failure.

**Fix.** It reports that it has not begun, and the task is postponed.

**Tests.** `a_build_that_cannot_read_a_tasks_input_leaves_it_to_one_that_can`.

**Cost.** None. Its deadline still holds, since the outside may forget its key.
