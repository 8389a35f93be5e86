# features-12: a task whose context kept moving never got its result

2027-01-02 · timers, follow-ups, tasks and names · current

## How it showed
A context changed owner twice a second, and a try took 1.5 s: "no result after 41 tries", none of which had failed (`features_restless_task`).

## Cause
The ending of a try was dropped if its task had left since, even if it had come back.

## Fix
A result counts whichever try it is from, and goes after its task (`background/tasks/strays.rs`). It follows forwarding addresses as a follow-up does, and the map from shard to shard. Where the context may be
about to arrive, it waits for up to 10 s. A step that was to store a result, and finds that the task has left while it waited for a lock, hands it on likewise.

None of this is stored or repeated. A key is never used twice, and a result is stored only in a cell that lacks one, so a loss costs one more try and a wrong turn costs nothing.

## Test
`tasks::a_result_goes_after_a_context_that_has_changed_owner_since_its_try_began`, in the runtime's tests, in both placements.

Afterwards the reproduction had "a result after 3 tries".

## Cost
A new message between shards, within version 7.

## What remains
Each arrival still starts a try, until the first result is in. To wait a timeout first would delay every task whose try was lost, or had not begun. A result is dropped if a namesake lives where its try began.

## A second opinion
`tasks::a_result_is_never_given_to_a_namesake_and_its_own_context_gets_one` has a namesake with a task of its own stay at the address or leave it, and ends three tries. The result counted once, at the right context.
By reading, a result that waits for a step whose context then moves to another shard is dropped, which costs one more try. Nothing broke.

## A test that relied on the bug
`a_payment_whose_node_is_killed_is_credited_once_and_the_clock_loses_no_period` demands a third try after its player has moved. It then failed once with two: the second's result had arrived before the third began,
which is what this fix is for. It now holds the answers back until the third try has come. Its faults and its assertions are the same, and two results now race for the one credit.

A second model agrees that the test was wrong: no document promises a try after a move once a result is in. The new one is as strict. Its three tries must have one key, the gems must be exactly 100 and then 101, and the second
answer still finds the player gone. No answer is given before the third try, so nothing can forestall that. It passed 49 of 49 runs, each with exactly three tries.

By reading, no other test on real processes counts on a dropped result. The other one in that file answers or passes over any extra try, those in `node::handlers` count parked tasks and aborts, and `old_data` counts results, not tries.
