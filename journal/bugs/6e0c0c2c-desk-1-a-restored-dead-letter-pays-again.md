# desk-1: A dead letter that a restore brings back can pay the outside again when it is retried

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** A backup had a dead letter, which was then retried. After a restore of the whole world it was back, unmarked, and its retry called the provider under a second key. After a restore in place it was retried with `--even-if-applied`, as the manual says for a receiver of the same backup, and one payment of 7 coins to an outsider brought 14.

**Cause.** `marked_within` in `crates/engine/src/run/restore/pending_work.rs` gives a `Replay` to timers, follow-ups and tasks, but none to dead letters. `apply_remedy` also drops a letter's `Replay` under `--even-if-applied`, even if its receiver is within the border.

**Fix.** A restored letter gets a `Replay` like all other pending work, except in place where the address still has it, since then it was never retried. `--even-if-applied` drops the mark only for a receiver beyond the border. So the handler's tasks are parked, and its follow-ups to outsiders held.

The manual also said to retry every marked letter that its receiver never had. That doubles what a letter carries if the restore has undone its sending. It now says how to tell those, and to discard them. The command does not tell them apart.

**Still open.** If sender and receiver are restored in place one by one, the receiver is beyond the letter's border, and its handler runs unmarked. The receiver would have to remember its own restore's border. That was not tried, for lack of time.

**Tests.** `desk_restored_letter_charges_again` and `desk_restored_letter_pays_again`, which failed before the fix. `desk_letter_between_restored_rooms` is expected to fail.

**Cost.** A restored letter grows by its border's path and a few bytes. The tasks that its retry starts need an operator, even if it was never retried before.

**Since then.** What was left open here has ended with [a rule for all such letters](../decisions/letters-are-not-aimed-by-a-guess.md).
