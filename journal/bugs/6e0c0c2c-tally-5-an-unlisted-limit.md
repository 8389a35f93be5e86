# tally-5: an event was rejected for a limit that the manual lacks

2027-01-09 · events · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** An event that recorded a fact of 1.4 MB got `handler_failed`, naming `FACT_BYTES`.

**Cause.** That limit of 1 MiB is in no page of the manual.

**Fix.** The manual's table of limits lists `FACT_BYTES`. The check asked that a fact of 1.4 MB be recorded. It now asks for that, or for a rejection that names a limit of that table.

**Tests.** `tally_large_fact`.

**Cost.** None.
