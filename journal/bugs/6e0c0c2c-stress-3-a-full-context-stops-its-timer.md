# stress-3: a repeating timer stopped for good in a full context

2027-01-09 · timers, follow-ups, tasks and names · current

## How it showed
A model that tested real nodes found it. A context was at `STATE_BYTES` for 15 s. Its tick never ran again, and nothing listed it (`stress_full_context_stops_timer`).

## Cause
A timer is set for its next time before its handler runs, and that write was held to the limit. Once its counts of failed periods needed one more byte, the write failed. The timer kept its old time, and its entry had been taken from the index in memory.

## Fix
Spending a timer is not held to `STATE_BYTES`. Postponing it was the other option, but a tick may be what makes room.

## Test
`failing_timers::a_repeating_timer_outlasts_a_time_in_which_its_context_is_full`.

## Cost
A context may pass the limit by a few bytes for each timer.
