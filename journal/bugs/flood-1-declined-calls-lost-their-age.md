# flood-1: declined calls lost their age

2027-01-08 · events · current

## How it showed
250 clients that ignore `after_ms` kept five seconds of work open at one context, and a call waited for over 10 s. In a plain queue none would have waited much over five.

## Cause
One moment said both when a queued call was served and when it was turned away. Every call must have a second in the queue, so no age over two seconds counted. All calls that had been declined
once or more were then equal, and each try was a lottery that a call could lose any number of times.

## Fix
A queued call has two deadlines. It is served by its whole age, as its gateway has seen it, up to 10 s. It expires after one to three seconds, as before. An older call may now be ahead of one that has expired,
so the review looks at all of a unit's latecomers, and not just at the first.

`no_wait_passes_10_s_when_hasty_clients_keep_five_seconds_of_work_open` failed before, and passes with the same load and limit. A call that comes again on another connection still counts as only a second old.
