# desk-1: A dead letter that a restore brings back can pay the outside again when it is retried

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** A backup had a dead letter, which was then retried. After a restore of the whole world it was back, unmarked, and its retry called the provider under a second key. After a restore in place it was retried with `--even-if-applied`, as the manual says for a receiver of the same backup, and one payment of 7 coins to an outsider brought 14.

**Cause.** `marked_within` in `crates/engine/src/run/restore/pending_work.rs` gives a `Replay` to timers, follow-ups and tasks, but none to dead letters. `apply_remedy` also drops a letter's `Replay` under `--even-if-applied`, even if its receiver is within the border.

**Fix.** Not fixed yet.

**Tests.** `desk_restored_letter_charges_again` and `desk_restored_letter_pays_again`, expected to fail.

**Cost.** None yet.
