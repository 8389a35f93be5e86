# waits-1: `loom waits` listed a timer that had been replaced or deleted

2027-01-10 · timers, follow-ups, tasks and names · current

**Who found it.** A model. It was a known issue.

**How it showed.** A failed timer that never skips stayed among the waits for up to 33 s after an event had replaced or cancelled it.

**Cause.** `Timers::replace_timer` took the old timer out of the index, and left its entry among the postponed until its next try had lapsed.

**Fix.** It takes that out too. Every change of a timer's cell passes there, so a timer that has got through is no longer listed for 3 s either.

**Tests.** `a_postponed_timer_is_no_longer_listed_once_it_is_replaced_or_cancelled`.

**Cost.** One look into a map that is nearly always empty, for each timer that is spent or replaced.
