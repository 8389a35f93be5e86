# twin-14: a follow-up's rejection is handled again after a restore in place

2027-01-10 · operators' tools · current

**Who found it.** A model that wrote none of the code, by reading, and then on the real programs.

**How it showed.** A held follow-up, which its receiver had rejected in the history that was undone, was retried with `--even-if-applied`. It was rejected again, and the fact of its sender's `#[on_rejected]` was in the feed twice.

**Cause.** `let_across_border` in `crates/engine/src/background/follow_ups/pending.rs` drops the mark for the receiver. The rejection comes back within the border without it.

**Fix.** Open, and not attempted. The letter could keep its mark, and only the request to the outsider go without it. But the sender would then have to tell a letter that an operator has let out from one that a redirect has led out.

**Tests.** `twin_rejected_letter_is_taken_back_twice`, expected to fail.

**Cost.** None yet.
