# X73: a failed period of `every_without_skipping` had no event

2027-01-09 · timers, follow-ups, tasks and names · current

**Who found it.** A model, by reading the code and the manual.

**How it showed.** A handler failed for five periods. After the fix it had run for two of seven.

**Cause.** Every repeating timer reported failed periods as missed, which such a handler does not ask for.

**Fix.** The run is undone and the timer postponed, so it stays at that period and then catches up. The periods have the same arguments, so waiting at one loses nothing.

**Tests.** `each_period_of_a_timer_that_never_skips_gets_its_event_though_its_handler_fails_for_a_time`.

**Cost.** After a long failure the timer goes on up to 30 s late.
