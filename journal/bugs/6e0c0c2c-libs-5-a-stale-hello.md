# libs-5: a `hello` that had waited set the clock back

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A process was suspended for longer than the retry window. Its next calls got `expired`.

**Cause.** It read a `hello` from before the suspension, and took that for the present time.

**Fix.** Each client notes when it asked for each `hello`. One that was awaited for over 2 s only bounds the time, from both sides. Treating a suspension as a sleep would have dropped sound connections at every stall.

**Tests.** "a `hello` that has waited for a suspended process does not set its clock back" in the clients' common suite; `libs_stale_hello` on real nodes.

**Cost.** None.
