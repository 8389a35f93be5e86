# K140: an HTTP call without an id got `expired` although it was applied

2027-01-10 · clients · current

**Who found it.** It was a known issue. A model that wrote none of the code reproduced it on real nodes.

**How it showed.** `shown_call_without_an_id`: a flush took 15 s, and the call got 410 after 4 s and was then applied. So did a call whose large reply found its caller's memory used up, with no fault at all.

**Cause.** The node made an id, and sent one copy. Its caller has no id to retry with, so each doubt became final.

**Fix.** The node retries under that id until it has the outcome. It gives up after a retry window, at its own stop, at a ban, at a `forbidden` or `expired` of a later copy, and when the caller hangs up. Its message then has the `at` with which the caller can go on.

The HTTP server does not tell of a hang-up, so the node polls the socket. Without that, a backend with a short timeout would pile up ten minutes of abandoned calls in an outage, and have them applied at its end.
The first draft could wait for ever: the bodies of waiting calls used up the memory that their replies needed. They still count, but keep no reply out.

**Tests.** `a_call_without_an_id_is_told_to_retry_only_if_it_had_no_effect` demanded the 410, and now demands the result, once. Also `a_call_without_an_id_waits_until_its_caller_has_memory_for_the_reply` and `the_body_of_a_call_without_an_id_does_not_keep_its_reply_out`.
`a_players_open_calls_count_against_its_limits_until_they_end` gives ids to the calls whose answers it awaits, and also demands that abandoned ones end.
`shown_call_without_an_id` kept every flush slow until the answer came, and [no retry gets an outcome then](d23c3c46-flush-1-retries-starve.md). Its flush still takes 15 s, but the next is fast, as it was in its control.

**Cost.** Such a call is no longer answered within 5 s. Each call without an id is copied once.

**What remains.** Where the node gives up, no answer can be right: a result is unknown, and a retryable error would have the call applied twice. `shown_doubt_outlasts_the_retry_window` is expected to fail.
