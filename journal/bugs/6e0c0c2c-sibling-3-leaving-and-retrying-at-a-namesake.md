# sibling-3: `loom.leave` and a retried timer ran in a namesake

2027-01-09 · timers, follow-ups, tasks and names · current

## How it showed
A model found both by reading. `loom.leave` at a namesake said `ok`, and the visit stood. A failed timer that an operator retried ran in whoever had the path.

## Cause
Both named their context by its path.

## Fix
[The ticket](6e0c0c2c-record-4-a-namesake-ends-a-visit.md) mends the first. A timer's dead letter has its context's id. A receiver adds its id to a rejection, so other dead letters have it too, however long they are kept. `--to` takes the id off.

An orphaned task can still be retried for a namesake. That is what the manual offers it for, and it takes [the orphan's own id](6e0c0c2c-ops-4-retrying-tasks-in-a-live-world.md).

## Test
`namesakes::a_retried_dead_letter_or_timer_reaches_a_namesake_only_if_it_is_sent_there` and `a_visit_goes_on_and_can_be_left_past_a_namesake`, among the API's tests.

## Cost
About 30 bytes in the retry record of a rejected follow-up, and 20 in a dead letter.
