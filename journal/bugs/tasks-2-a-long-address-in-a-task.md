# tasks-2: a client's long address in a task's input could abort a node

2027-01-02 · timers, follow-ups, tasks and names · current

## How it showed
Found by reading. If a kind owns its own, an `Address` of it is checked by one call for each segment, and a client may send one of 1 MiB. A handler decodes that on its lane's stack of 64 MiB.
If it hands it to a task, the task's thread decodes it again, with 2 MiB. An optimized copy of the check, with 170,000 segments, passed with the first stack and aborted with the second.
Each such call starts another task, so the quarantine would not have held a player back. That was not run on real nodes.

## Cause
The threads of tasks had the default stack.

## Fix
They have a lane's, `aborts::STACK_BYTES`. So a task can decode whatever a handler could, including deeply nested values.

## Test
`a_try_has_as_much_stack_as_the_handler_that_started_it` in `crates/node/src/tasks.rs`, which aborts without the fix.

## Cost
Address space, 64 MiB for each try that blocks a thread. Only what is touched takes memory.

## A second opinion
By reading only, no fault was found. The size also holds for the threads that take over from a try that blocks, since one runtime starts them all.
