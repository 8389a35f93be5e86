# A deleted context's task pays again after a restore in place

2027-01-10 · backups · open

Found by a model that wrote none of the code, on real nodes, with no fault.

**How it shows.** A shop is deleted with an open task, whose `#[on_finished]` sends 7 coins to another region, and is opened again. After a backup the operator retries the task, and it pays.
The shop's region is deleted and restored in place. The task is listed again with no mark, and its retry pays again: 14 coins, and no dead letter. The task of a living context would have had its payment held.

**Promise.** `docs/recovery.md`, "In place": what the backup has pending is not done to the outside again, and that includes "the results of tasks that had ended".

**Cause.** `marked_within` in `crates/engine/src/run/restore/pending_work.rs` has an arm for `Task`, and none for `OrphanedTask`. `mark_loaded` leaves that prefix out too.
By reading, after a whole world's restore the tasks that such a result starts are not parked. Nor is an orphan marked whose start a restore in place has undone, as a dead letter would be.

**A fix for its kind.** Say in the table of cells which kinds are pending work, so that a kind without a mark does not compile. Give an orphan the mark unless the address still has it.

**Check.** `restored_orphan_pays_once`. The bug is open.
