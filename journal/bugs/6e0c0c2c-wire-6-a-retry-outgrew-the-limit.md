# wire-6: a retry outgrew the limit on calls

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A committed call of just under 1 MiB got `too_large` when retried with an `ack`.

**Cause.** The limit counted `ack`, in both encodings. It also counted `op`, which a call gains when it goes from HTTP to a WebSocket.

**Fix.** Neither counts.

**Tests.** `the_largest_call_may_gain_an_ack`; `wire_retry_outgrows_the_limit` on real nodes.

**Cost.** None.
