# twin-14: a follow-up's rejection is handled again after a restore in place

2027-01-10 · operators' tools · current

**Who found it.** A model that wrote none of the code, by reading, and then on the real programs.

**How it showed.** A held follow-up, which its receiver had rejected in the history that was undone, was retried with `--even-if-applied`. It was rejected again, and the fact of its sender's `#[on_rejected]` was in the feed twice.

**Cause.** `let_across_border` in `crates/engine/src/background/follow_ups/pending.rs` dropped the mark for the receiver. The rejection came back within the border without it.

**Fix.** The follow-up keeps the mark that it leaves at the border, apart from the one that its receiver is given. The event that reports a rejection runs with both. So does a report that must go after a sender which has changed owner, since that is sent by the marked event.

Keeping the one mark, and leaving it out of each request to an outsider, was considered and not built. The sender could not then tell a letter that an operator has let out from one that a redirect has led out.

One way round remains, by reading. If the rejection can't be returned to a sender that has changed owner, the dead letter is made from the returned message, which does not carry the kept mark.

**Tests.** `twin_rejected_letter_is_taken_back_twice`, which runs nightly since its backup must come before a timer, and `a_letter_that_is_let_across_the_border_has_its_mark_again_on_the_way_back` for the stored cells.

**Cost.** The cell of such a follow-up or dead letter has an optional last part. No other cell changes. What `#[on_rejected]` sends outside is held even if the undone history never had the rejection.
