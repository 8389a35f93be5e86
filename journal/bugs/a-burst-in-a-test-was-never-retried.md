# Two tests of handlers sent a burst, and never retried it

2027-01-02 · tests · current

**How it showed.** On a very busy machine, `a_handler_that_errs_or_panics_changes_nothing_and_the_node_lives` once got `overloaded` for `handler_failed`.

**Cause.** The test sends 500 calls in one frame, and took the next 500 messages for their outcomes. A node that is slowed may rightly decline some, give up waiting for them, or send a `window` in between.
With the node stopped for 0.4 or 1.5 s at a time during the burst, every run that was stopped failed in one of those three ways: 6 without the watch on access rules, and 6 with it. So the test was wrong.

**Fix.** `Socket::settle_all` sends again what got a retryable error, as a client must, and passes over `window`. The burst is the same, and each call must still end in `handler_failed`.
`every_handler_failed_is_counted_and_logged_and_a_flood_of_one_hides_no_other` had the same flaw. It still demands the exact count, so a retry that ran twice would fail it.

Under the same stops, both tests then passed in all 15 runs that were stopped.

**Cost.** These two tests no longer demand that a burst of 500 is taken at the first try, which nothing promises.

## A second opinion
The tests were wrong, but their replacements were less strict. They retried any retryable error, so a node that gave up its shard after each panic, or that always declined such a burst, could have passed. Two changes bring those demands back.

- `settle_all` now retries only what slowness explains. The earliest call that is turned away must be `overloaded`, or have waited for as long as a gateway bears a leader's silence. It was seen to fail for a refusal of another sort.
- On real nodes no limit of time can tell a right `overloaded` from a wrong one, since a shard declines by its forecast. In the simulator nothing stalls. So the script `a_burst_of_calls_whose_handler_panics_is_rejected_at_the_first_try`
  demands of the same 500 calls what the first test used to: the next 500 messages are their `handler_failed`. No fault was planted to see it fail.

Both tests on real nodes then passed 16 times, with the node stopped for 0.4 or 1.5 s several times in each run.

A further reading keeps both changes. The script has the same 500 calls and demands more of each reply than the first test did, and the checks after the burst are unchanged. The client's wait includes the gateway's, and these nodes have the
standard timeouts, so a refusal for a leader's silence can't fail `settle_all` by chance. The second test's burst, which ends in a result that is too large, has no such script, so only its panics are demanded at the first try.
The script passed, and so did both tests in 18 runs, six at a time on one core. No node was stopped, and no fault was planted.
