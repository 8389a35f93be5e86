# Two tests of handlers sent a burst, and never retried it

**How it showed.** On a very busy machine, `a_handler_that_errs_or_panics_changes_nothing_and_the_node_lives` once got `overloaded` for `handler_failed`.

**Cause.** The test sends 500 calls in one frame, and took the next 500 messages for their outcomes. A node that is slowed may rightly decline some, give up waiting for them, or send a `window` in between.
With the node stopped for 0.4 or 1.5 s at a time during the burst, every run that was stopped failed in one of those three ways: 6 without the watch on access rules, and 6 with it. So the test was wrong.

**Fix.** `Socket::settle_all` sends again what got a retryable error, as a client must, and passes over `window`. The burst is the same, and each call must still end in `handler_failed`.
`every_handler_failed_is_counted_and_logged_and_a_flood_of_one_hides_no_other` had the same flaw. It still demands the exact count, so a retry that ran twice would fail it.

Under the same stops, both tests then passed in all 15 runs that were stopped.

**Cost.** These two tests no longer demand that a burst of 500 is taken at the first try, which nothing promises.
