# tally-3: a follow-up to an address that its event had emptied missed the newcomer

2027-01-09 · events · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** One event deleted a context, sent a follow-up to its address, and created another there. The follow-up was rejected. With the deletion in an earlier event, the new context got it.

**Cause.** By reading, `time_of_succession` dates the succession at the creation, and not at the deletion, if the same event has vacated the address.

**Fix.** A deletion notes its place in its event, and the succession is dated there.

**Tests.** `tally_follow_up_to_an_emptied_address`, and `namesakes::a_follow_up_that_is_sent_after_a_deletion_reaches_the_next_context_there`.

**Cost.** A few bytes in the intent of a deletion.
