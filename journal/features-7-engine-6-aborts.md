# features-7, engine-6: a stack overflow or an abort in a handler ended node after node

## How it showed
One call that recursed on its argument had "nodes stopped 72 times in 25 s" (`features_overflow_call`, and `features_overflow_timer` with no client). A huge allocation and a destructor
that called a context each ended three nodes of five (`engine_huge_allocation`, `engine_destructor`). A tick that hung in a child on another shard stopped 19 in 40 s (`features_endless_tick`).

## Causes
1. An abort ended the process before the watchdog could name the call, and the next leader ran it at once.
2. A quarantine named the call that hung. For a branch that has the branch's arguments, and the timer's next run passed a later time.
3. A run is suspended by unwinding. A destructor that also had to wait unwound a second time, and Rust aborts on that.

## Fix
1. **The thread that aborts is held** (`node/src/aborts.rs`). A handler of SIGABRT notes what the thread was running, and sleeps. At its next poll the watchdog poisons that call, and restarts the node.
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
- An allocation that succeeds, and fills the machine within the handler limit, gets the process killed. That can't be told from any other kill. A watchdog that looked at the process's size
  would have to guess which lane grew, and would lose the race on a small machine.
- Access rules, and threads and Tokio tasks that the application spawns, are not watched.
- A quarantine is for one call and one retry window. To quarantine a method for all its contexts would let one player's input stop everybody's ticks.
- A destructor still aborts if it panics on a made-up value, if its result's type refuses one (an `Address`, say), or if it fails in a way that is not a total, as with too long a key. That stops one node, by the first fix.
