# plug-6: tasks that only wait make a node start thousands of threads

2027-01-10 · tasks · open

**Who found it.** A model that wrote none of the code, on real nodes, on four cores of a busy machine.

**How it shows.** The tasks are plain `async` code, and never block. Each row is one run.

| tasks at once | each | the node's threads |
| --- | --- | --- |
| 16, the default | yields 20,000 times | 1,015 |
| 16 | waits 2,000 times for 1 ms | 49 |
| 256 | waits 1,000 times for 1 ms | 1,936 |
| 256, of a backlog of 5,000 | waits once for 1 ms | 1,002 |
| 1,000 | waits 200 times for 10 ms | all 2,500 that it was allowed |
| 3,000 | waits 20 times for 100 ms | 12,751 after a second, when it was killed |

With 5,000 at once and no limit, a cluster of three answered no query at that context for 30 s. That was seen once, and not repeated, since it may use up the machine's process ids. When three nodes shared a limit of 2,500 threads, the tasks stood still for 8 s, and a node that had none to spare aborted with "OS can't spawn worker thread".

**The promise.** `MAX_THREADS` in `crates/node/src/tasks.rs` and [the entry of features-13](features-13-tries-that-block.md) say that `concurrency` bounds the threads, and that a try which merely waits costs none.

**Cause** (read, and it fits the control). `run` wraps every poll in `block_in_place`, which has Tokio start a thread for the worker's other work unless one is idle. A short poll takes that work back before the new thread has run, so the next poll starts another. The pool's bound is 2^20, and an idle thread stays for 10 s.

**A fix for its kind.** Poll tries on a fixed set of threads, and add one only when a poll has lasted for some milliseconds. Bound the pool by the sum of the kinds' `concurrency`.

**Check.** `waiting_tasks_start_ever_more_threads`. The bug is open.
