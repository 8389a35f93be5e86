# flaky-4: a local cluster's `pause` returned while the node still ran

2027-01-10 · tests · current

**Who found it.** A model, by reading the tests that pause followers and then expect a call to stay uncommitted. None of them was seen to fail.

**How it showed.** On a busy machine, a process was not yet stopped at 70 of 200 looks right after `pause`.

**Cause.** SIGSTOP wakes one thread, and the others go on until that one gets a core.

**Fix.** `pause` waits until the kernel reports the process stopped, or ended.

**Tests.** `a_process_stands_still_once_it_has_been_paused`, which failed first.

**Cost.** A pause waits for a flush that is under way.
