# flush-1: while every flush takes 15 s, no retry gets an outcome

2027-01-10 · clients · current

**Who found it.** A model that fixed [K140](d23c3c46-K140-a-call-without-an-id.md), on a real node.

**How it showed.** A call with an id was retried over HTTP for 54 s, and got `unavailable` twelve times. The programs of d23c3c46 do that too.

**Cause.** This is a guess. Each copy is answered only after a commit that follows it, and its gateway has given it up by then.

**Fix.** Not tried. An outcome that has committed could be told at once, without a further commit.

**Tests.** `shown_slow_flushes_starve_retries`, expected to fail.
