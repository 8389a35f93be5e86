# ledger-1: a dry run missed its own writes

2027-01-09 · events · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** After a pause of 0.7 s, a sound handler looped, its node restarted, and the call got `handler_failed`.

**Cause.** By reading, a dry run's calls leave no intents, and identical calls reuse the first answer.

**Fix.** None has been tried. The bug is open.

**Tests.** `ledger_dry_run_repeats_an_answer`, `ledger_dry_run_misses_its_own_write`, expected to fail.

**Cost.** None yet.
