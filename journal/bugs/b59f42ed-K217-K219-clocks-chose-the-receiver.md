# K217, K218 and K219: wall clocks chose between two contexts of one address

2027-01-10 · timers, follow-ups, tasks and names · current

**Who found it.** Models that read the code and the records of clients. The guarantees had called most of it a limit.

**How it showed.** A follow-up reached the other context if the address changed hands on another shard within the clocks' error or in an overlapping event, while packets were late just after a clock's step, or while most clocks went wrong or came right.

**The cause.** Only dates said which of two shards' events had come first.

**The fix.** A follow-up is bound to an id, or else runs only where eras prove its receiver. [The design and its costs](../decisions/a-follow-up-is-bound-before-it-leaves.md). What remains are the follow-ups that a release before format 11 has left pending. They carry nothing but a date, so they are resolved as before. To reject all that might be in doubt would have refused many right ones, and was not built.

**The test.** `a_letter_reaches_its_lodger_however_the_clocks_differ`, `a_letter_passes_a_namesake_though_all_clocks_are_set_back_before_that_comes` and `a_letter_whose_receiver_was_not_told_in_time_comes_back_from_a_namesake_whatever_the_clocks_say` in the simulator. `a_follow_up_of_an_earlier_release_passes_a_namesake_though_its_date_is_ahead` is expected to fail.
