# wire-6: a retry outgrew the limit on calls

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A committed call of just under 1 MiB got `too_large` when retried with an `ack`.

**Cause.** The limit counts `ack`.

**Fix.** None has been tried. The bug is open.

**Tests.** `wire_retry_outgrows_the_limit`, expected to fail.

**Cost.** None yet.
