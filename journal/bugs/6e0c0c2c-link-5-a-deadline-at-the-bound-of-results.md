# link-5: a deadline was ignored at the bound of retry records

2027-01-09 · flow control · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A call with a deadline of 1 s was applied 15 s late.

**Cause.** That `overloaded` never had `"taken":false`, so the client could not give the call up.

**Fix.** The gateway declines a call whose only sending a shard has answered with `overloaded`, for whatever reason, together with the calls behind it. It enforces no pause for these, since an `ack` may free the subject at once.

**Tests.** `calls_that_meet_the_bound_of_records_are_declined_unless_an_earlier_sending_is_in_doubt`; `link_deadline_is_ignored_at_the_bound_of_results` on real nodes.

**Cost.** None.
