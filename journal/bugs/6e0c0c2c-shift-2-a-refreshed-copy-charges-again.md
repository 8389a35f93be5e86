# shift-2: a refreshed copy runs a backup's overdue tasks

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** A cluster for testing deleted its copy of a room, and restored it from a newer backup. A timer had charged a card in the real cluster by then. The copy charged it again, under another key.

**Cause.** `marked` in `crates/engine/src/run/restore/pending_work.rs` takes the deletion in this cluster for the end of the history that is undone. The backup's own cluster has gone on since.

**Fix.** None has been tried. The bug is open.

**Tests.** `shift_later_backup_charges_again`, expected to fail.

**Cost.** None yet.
