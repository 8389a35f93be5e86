# bind-2: a subscriber that returns late gets a namesake's outputs

2027-01-09 · outputs · current

**Who found it.** A model that wrote none of the code, on real nodes, with all four clients.

**How it showed.** A context that had never emitted was deleted while its subscriber was offline. With `--retry-window 10`, a namesake came 170 s later. The subscriber got its output, and no end (P76).

**Cause.** `Incarnations::sweep` forgets an empty path that never had an output, so the namesake is incarnation 0 again.

**Fix.** None. The bug is open, and there was no time to build either of these:

- Keep the count for good. That keeps a page and a name for every path that was ever used, against the promises on disks and erasure.
- Let `subscribed` give a mark of the context's identity, which the client sends when it resumes, as a mirror does. This looks right. It changes the protocol and all four clients.

**Tests.** `bind_late_subscriber_meets_a_namesake`, which is expected to fail.
