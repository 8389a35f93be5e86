# An `unban` that had timed out lifted a later ban

2027-01-09 · security · current

**Who found it.** A model that read the code of bans.

**How it showed.** An `unban` was held up on its way to a real node, and the subject was banned again meanwhile. The request then arrived, and lifted that ban.

**Cause.** A change got its version when it was published, and so outranked all before. A node that was paused also published before it looked at the request's deadline.

**Fix.** A request that is late publishes nothing. `loom unban` first reads the ban's version, and lifts only that or an earlier one. A deadline in the request would have rested on two clocks.

**Tests.** `bans::an_unban_that_was_held_up_lifts_no_later_ban`, which failed before, and `bans::a_lift_that_has_timed_out_at_a_paused_node_does_not_outrank_a_later_ban` in the simulator.

**Cost.** One more request for each `unban`. A lift without a `version`, a `ban --for` or a change of a rule that is held up before it reaches its node still replaces a later one.
