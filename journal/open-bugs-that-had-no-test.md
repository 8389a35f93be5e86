# Open bugs that had no test: ack-1, calls-1, nodes-1, slow-1, promises-8 and P114

All are open, and no fix was tried here. Each test is deterministic, and is expected to fail with its id. The same set-up without the fault passes, as a test of its own or as an earlier assertion.

| id | test | how it fails |
| --- | --- | --- |
| ack-1 | `a_subject_that_never_acknowledges_is_served_beyond_its_bound`, in the engine | Of 200 calls, 81 are served. To serve the rest, a shard would have to forget results that a retry may still ask for, or keep them without a bound. So it [can't be mended](known-3-many-callers.md#what-cant-be-mended). |
| calls-1 | `calls_to_a_child_on_another_shard_take_linear_work`, a script | The caller [runs again from its start](run-again-instead-of-waiting.md) for each answer, so twice the calls take over three times the rounds of its loop. |
| nodes-1 | `a_node_that_was_lost_a_year_ago_is_forgotten`, in the cluster | The directory never removes a record. |
| slow-1 | `a_room_too_hot_to_split_leaves_a_slow_machine`, in the cluster | A room's lane needs 1.3 cores for a quarter of an hour, where any other machine would need 0.7. |
| promises-8 | `no_wait_passes_10_s_when_a_busy_node_is_killed`, a script | Five nodes are 70% busy with slow handlers, one is killed, and a call waits for over 10 s. At 30% none does. |
| P114 | `a_context_is_created_at_a_path_of_757_bytes`, a script | The event fails. At 689 bytes it commits. |

The script for promises-8 shows the symptom by the cause of promises-2. That the slow machine's run had this cause is likely, but was not established. Its moves that failed have no test.

## Those that still have none
- **known-4,** growth late in an hour's run, was seen in the memory and files of real processes. The simulator has neither the real log nor the real page store.
- **known-5** needs thousands of real sockets on a starved network.
- **known-6,** and [outside-1 and outside-2](outside-1-outside-2-stalls-of-a-hot-room.md), have no known cause, so there is nothing to set up.
