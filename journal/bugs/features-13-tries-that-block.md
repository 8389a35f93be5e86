# features-13: two tries that blocked their threads stopped every task of the node

2027-01-02 · timers, follow-ups, tasks and names · current

## How it showed
Four tries of one kind slept on their threads, and a task of another kind had "no result, after 0 tries" (`features_blocking_task`).

## Cause
All kinds shared two threads, and a try's timeout was polled by the thread that it blocked.

## Fix
Each poll of a try runs in Tokio's `block_in_place`, which first hands the thread's other work to another thread. The timeout is a task of its own. A try that has timed out and
still blocks keeps its place, so `concurrency` holds, and bounds the threads too. While all of a kind's places are taken so, its other tries fail after their timeout, and are parked at their deadlines.

A runtime for each kind would still have let two tries stop the rest of their own kind. A thread for each try would have cost one for every try that merely waits.

## Test
`handlers::tries_that_block_their_threads_hold_up_no_other_kind_and_are_parked_at_their_deadline`, on a real process.

Afterwards the reproduction's other task had its result at the first try.

## Cost
Each poll of a try wakes another thread. It was not measured.

## What remains
A Tokio task that a try spawns, and that blocks, still takes one of the shared threads.

## A second opinion
The test was seen to fail without `block_in_place`. It waits for states and not for times, so a busy machine only slows it. Nothing broke by reading. One more cost: a try that blocks for longer than its timeout and
then succeeds used to count, and is now a failure.
