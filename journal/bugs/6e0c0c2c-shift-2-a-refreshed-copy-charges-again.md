# shift-2: a refreshed copy runs a backup's overdue tasks

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** A cluster for testing deleted its copy of a room, and restored it from a newer backup. A timer had charged a card in the real cluster by then. The copy charged it again, under another key.

**Cause.** `marked` in `crates/engine/src/run/restore/pending_work.rs` takes the deletion in this cluster for the end of the history that is undone. The backup's own cluster has gone on since.

**Fix.** Another cluster's backup is loaded by `loom.restore.import_in_place.copy`. Its timers and tasks get the marks of a restore into a new cluster as well, which no deletion here bounds. A sibling: a subtree that came back by way of a second cluster was not taken to be in place. A backup's header now names the backups that its contexts had been restored from.

**Tests.** `repeats::a_copy_that_is_refreshed_from_a_later_backup_charges_nobody`, `repeats::a_subtree_that_returns_by_way_of_another_cluster_is_restored_in_place`, `shift_later_backup_charges_again`.

**Cost.** Such tasks are parked even if the other cluster has long been stopped. The header has an optional field more.
