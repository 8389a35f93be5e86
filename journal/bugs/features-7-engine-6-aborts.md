# features-7, engine-6: a stack overflow or an abort in a handler ended node after node

2027-01-02 · events · current

## How it showed
One call that recursed on its argument had "nodes stopped 72 times in 25 s" (`features_overflow_call`, and `features_overflow_timer` with no client). A huge allocation and a destructor
that called a context each ended three nodes of five (`engine_huge_allocation`, `engine_destructor`). A tick that hung in a child on another shard stopped 19 in 40 s (`features_endless_tick`).

## Causes
1. An abort ended the process before the watchdog could name the call, and the next leader ran it at once.
2. A quarantine named the call that hung. For a branch that has the branch's arguments, and the timer's next run passed a later time.
3. A run is suspended by unwinding. A destructor that also had to wait unwound a second time, and Rust aborts on that.

## Fix
1. **The thread that aborts is held** (`node/src/supervision/aborts.rs`). A handler of SIGABRT notes what the thread was running, and sleeps. At its next poll the watchdog poisons that call, and restarts the node.
   The signal needs a larger stack of its own, since after an overflow it comes on top of a SIGSEGV. The thread may hold a lock that the watchdog needs, so it lets the abort go on after 10 s.
   A try of a task is watched likewise. Its fingerprint is that of its key, and a node that has it in quarantine gives the task up, which parks it.
2. **The whole event is poisoned.** Its fingerprint travels with its calls. A *suspicion* still names only the branch, or a callee that is merely slow would hold up its own coordinator.
3. **A destructor does not unwind while its run is unwinding.** That run is undone anyway. So the destructor passes locks and the event's totals, and a call that has no answer returns a
   made-up value of its type (`runtime/src/encoding/stand_in.rs`). In the run that counts it has the true answers.

| option for the first | why not |
| --- | --- |
| write each call to a file before it runs, and blame it at the next start | a kill or a loss of power would blame a good call, and the other nodes would hear of it too late |
| handle SIGSEGV too | after a wild access, the other lanes should not go on for a moment longer |

## Test
- On real processes: `handlers::a_handler_that_overflows_its_stack_is_named_and_stops_only_one_node`, `a_lone_node_remembers_a_handler_whose_allocation_failed` and
  `a_task_that_overflows_its_stack_stops_only_one_node_and_is_parked`.
- `postponing::a_poisoned_timer_or_follow_up_runs_once_when_the_quarantine_has_lapsed`, in the simulator, has a case whose timer passes the time to a child.
- `destructors`, in the runtime's tests, in both placements.

Afterwards `features_overflow_call`, `features_overflow_timer` and `features_endless_tick` each had one stop, and a bystander was served in every try. `engine_huge_allocation` got `handler_failed`,
and `engine_destructor` its result.

## Cost
- **Speed.** One SHA-256 of the call for each event that spans shards. It was not measured.
- **Protocol.** `Prepare` has the event's fingerprint, within version 7.
- **Availability.** If memory is short and allocations fail, the call that is running is blamed, though it may have asked for little. It is rejected, and changes nothing.

## What remains
- A kill that comes before the watchdog has seen the memory run low can't be told from any other kill. `a_handler_that_gets_its_node_killed_at_once_does_so_only_once` is expected to fail.
- Threads and Tokio tasks that the application spawns are not watched. `a_handler_whose_own_thread_aborts_ends_its_node_only_once` is expected to fail.
- A quarantine is for one call. To quarantine a method for all its contexts would let one player's input stop everybody's ticks.
- A node that joins or is started anew knows of no ban, and stops once if it gets to run the culprit.
- A destructor still aborts if it panics on a made-up value, if its result's type refuses one, or if it fails in a way that is not a total, as with too long a key. That stops one node, by the first fix.

## A second opinion
The three tests on real processes were seen to fail without the signal's handler. These broke, and were mended. Each test was seen to fail before, but for the hang in the second.

| what broke | why | fix | test |
| --- | --- | --- | --- |
| **Where peers have host names, an overflow stopped all three nodes of three.** A node that listens on all addresses advertises its host's name. | The standard library aborts while it holds a lock that every new thread needs, and a name is looked up on a new thread once the last has been idle for 10 s. So nobody was told. | The watchdog keeps one such thread from ending. | `an_overflow_stops_only_one_node_where_peers_have_host_names` |
| A node whose handler overflowed while it wrote to standard error did not restart. | The watchdog waited for the same lock, as it would for a handler that hangs there. | Other threads write its lines, and it waits 3 s at most. | `a_node_restarts_itself_though_its_handler_overflowed_or_hung_while_writing_to_the_log` |
| A destructor aborted, so that a good call was poisoned, if its shard had no room for its task, | That refusal still unwound. | It is noted, like a total. | `full_disks::a_destructor_that_finds_no_room_for_its_task_has_its_call_refused` |
| or if it deleted a partly read child during a rollout, | The same. | The same. | `rollouts::an_old_build_refuses_to_lose_new_members_if_destructors_copy_and_delete` |
| or if it called a method that returns an `Address`. | The made-up text was no path. | An address makes itself up. | `a_destructor_calls_a_method_that_returns_an_address` |

The cost is one more idle thread or a few, and a line in the log that can be lost.

By reading, no call that has committed is rejected, since its record is looked up before its quarantine. A SIGABRT from another process blames nobody. The signal's handler takes no lock. An overflow within
an allocator that takes locks can still hold up the watchdog, and the process then ends after 10 s with no call blamed. The tests that count stops need the watchdog to be quicker than an election, as the older test of a hang does.

Those five changes were read once more, and not run. No fault was found: a destructor's refusal never replaces the interrupt that is under way, and the quarantine is saved before any wait for the log.

## Access rules, views, timers that come again, and memory
An overflow in an access rule or in a view's code blamed nothing, so each node that a client tried ended. A timer's quarantine lapsed, so it stopped a node after each retry window. A handler that filled the memory was killed with its node.

- **Rules and views are watched** (`node/src/supervision/guarded.rs`). Nothing is copied. The thread leaves a pointer to the input, and the signal's handler hashes that. A poisoned rule forbids, like one that panics.
  A poisoned value counts as unreadable and not as hidden, since a failed allocation may blame a good value, and a mirror must be exact.
- **Bans** (`node/src/supervision/quarantines.rs`). What has no client, and so stays, is banned at its first stack overflow. After anything else it gets one more try, since it may only have been slow or unlucky. A ban lasts until the node is started
  from outside, so both a deploy and a restart lift it. It names its program by length and checksum, or in a rollout an old node would ban a timer on the nodes that have the fix.
- **Memory.** A handler is poisoned if under a quarter of the memory is left, and less than it has taken since the watchdog first saw that run. Of several, it is the one that has taken most.

To use such a timer up, as after a panic, would be simpler, but would lose a good one for a wrong blame.

**Tests,** all in `handlers.rs` and on real processes: `an_access_rule_that_overflows_its_stack_ends_its_node_only_once`, `a_view_whose_code_overflows_its_stack_…`, the three named `a_timer_that_…`, and
`a_handler_that_is_using_up_the_memory_…`. The first no longer waits for the process to end, since it now restarts itself. It counts the overflows, and also demands the refusal at every node.
The last sets its limit with `ulimit -m`, and no test has the kernel do the killing.

**Cost.** The peer protocol has one new greeting, in version 9. Nothing new is stored. While anything is poisoned, each call is hashed at its gateway, and while anything is banned, so is each timer,
follow-up and rendered value. That was not measured. A timer that was blamed wrongly waits for an operator, whom `LoomWorkPostponed` tells. A good handler that takes over half of the memory that is left on a full node is rejected.

## A second opinion on those
The fixes stay. Somebody who had not written them found three ways in which good code was blamed, and mended them.

- **Any growth of the process counted against a handler that had one page fault.** On a node that was short already, a call that took a few MiB was rejected, and restarted the node. Now a handler is charged only with its thread's part
  of the process's page faults, and must have taken over `EVENT_BYTES` and over an eighth of what the process uses. So a handler that takes the last of a nearly full node gets it killed, as it did at first.
  `a_modest_handler_is_not_blamed_on_a_node_that_was_short_of_memory_before` failed without this.
- **One failed allocation banned a good timer, follow-up or value on every node.** A value is banned for all contexts of its kind. Now only a stack overflow bans at once, which the signal's handler knows by SIGSEGV being blocked.
  So a timer that aborts otherwise stops two nodes. `a_timer_whose_allocation_failed_runs_once_there_is_memory_again` failed without this.
- **A repeating timer that was slow twice, even months apart, was banned.** Now the second stop must come within an hour of the quarantine's end. This was found by reading, and has only a unit test.

By reading, the page cache is not counted as used, a kill still blames nobody, a poisoned rule refuses only its own caller, and a ban loses nothing and shows in `loom waits`. No test has a real control group, and
what other processes take of a shared group is not seen. A ban does not know the state, so a timer that overflowed at a value which has since gone still waits for a restart of the nodes. A client's call that overflows is banned too, which stops nothing,
but makes the nodes hash each timer, follow-up and rendered value from then on.

The new form of `an_access_rule_that_overflows_its_stack_ends_its_node_only_once` is stricter than the old. Two tests could fail on a busy machine, where a view may first be `unavailable`, and the call that sets a timer may be
`expired` when its node is back. They now allow that, and count the stops as before.

## A third opinion, on those mends and on the two tests
By reading, the mends hold. They only blame or ban less, and what they let through is among the known issues.

Both tests had been eased by more than their reasons called for, and are strict again. `expired` was taken from any call at any time. Now it is taken only from one that sets a timer, and only once the retry window has really passed.
The first mirror could get any retryable error, even the one for a value that has been poisoned. Now it may get only an `unavailable` that is not about the value, so the first mirror that reaches the value must stop the node, as before.

## A second opinion on those two steps
The five tests that use them passed once, on 32 cores with a load average of 100 to 200. The rest is by reading. The stopwatch starts before the call gets its date, so a true `expired` is always allowed, and an early one never.
A slow node refuses a mirror with `unavailable`, and `overloaded` only comes for want of memory for views. So neither step was found to be lax, or to fail by chance.

## Rules and views that never return
Such code stopped its lane for good, and nothing was blamed. So one player could stop a lane at every node.

A lane now shows the watchdog which rule or value it is in (`CodeProbe`). That is a pointer under a lock, so nothing is copied or hashed until the limit is reached. The time is charged as a handler's is, and the lane is vouched for
meanwhile. At the limit the code is poisoned for that input, and the node restarts itself. A value is banned at its second stop, as a timer is.

- **The limit grows with the input,** by one handler limit for each MiB. The run includes Loom's own decoding and encoding, and a large value that was shown slowly must not begin to stop nodes.
- **A call gets `unavailable`, and not `forbidden`.** A rule that is only slow may have admitted an earlier copy, which was applied. The reason travels as the complement of the fingerprint, so no message has changed.

**Tests.** `an_access_rule_that_never_returns_stops_only_one_node` and `a_view_whose_code_never_returns_stops_only_one_node_and_is_shown_once_the_value_is_gone`. Both were seen to fail with the watchdog's look at such code turned off.

**Cost.** Each rule and each shown value takes an uncontended lock twice. That was not measured. A rule that takes longer than the limit used to work, and now restarts its node. The client's later calls wait behind a poisoned one until it expires.

**What remains.** A rule is not suspected before it is poisoned, so a client that is quick can reach several nodes within the limit. Each of them restarts once. Endless code at a value of over 15 MiB outlasts the vouching, and can reach the next leader.

A thread that the application has spawned carries no sign of the call that spawned it, and may outlive that call. To blame whatever runs when it aborts would reject good calls, and spare the bad one. A kill for want of memory leaves no sign at all.

### A second opinion on rules and views that never return
Nothing broke. This was by reading, besides running the tests and one measurement.

- **Other callers.** A rule's fingerprint has its caller's role and subject, so a player poisons only his own call. A rule is never banned, and a stranger reaches none.
- **A paused or starved node.** The time is charged by the code that charges a handler's, so neither counts.
- **What a player can do.** A rule whose time grows with its arguments now restarts a node for each different input that takes it past the limit, where it used to hold a lane up. Bound such input.
- **The log.** A rule that panics or logs while standard error is blocked is charged for that wait, as a handler is.
- **Cost.** The two locks took 30 ns together, in a loop of their own on a busy machine. No benchmark was run.
