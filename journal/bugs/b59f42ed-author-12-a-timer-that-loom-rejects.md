# author-12: a timer that Loom itself rejected was gone

2027-01-10 · timers · current

## How it showed
A model had a timer call `cx.create_unique` under an owner that had been deleted. Loom rejected the event with `no_such_context`. Its work was undone, and there was no dead letter.

## Cause
A timer's work was kept only if the code was `handler_failed`, and any other was taken for the application's refusal. The reverse held too: a refusal named `HandlerFailed` left a dead letter, and counted as a failure.

## Fix
`Failure::Rejected` has a `Rejecter`, which crosses shards with it. Only what the event's method has returned is the method's. A timer that Loom rejects, with whatever code, is kept, has its period missed or is postponed, as one whose handler fails.

## Cost
The peer protocol changes.

## Test
`a_timer_is_kept_if_loom_rejects_it_and_spent_if_its_method_does_whatever_the_codes_are` in `testing/api`, and the check `timer_that_meets_a_missing_context_is_not_lost`.
