# shift-1: a restore asks about its owners only at its start

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** A region's restore was interrupted, or paused, and a deploy turned all coins into cents. The restore then succeeded without a question, and 500 cents came back as 5. In another run an owner changed owner before `--resume`, and then existed twice.

**Cause.** `load` in `crates/cli/src/backup/restore.rs` looks at the owners only up to the stage `Naming`. They can't see the subtree until it is listed, which is after all is loaded.

**Fix.** The restore's note keeps each owner's id and version. The owners list the subtree through `loom.restore.link`, one event at `/` that first reads all of them, and does nothing if one differs. The command then asks, in the first run or in a resumed one. A second look by the command alone would have left a gap before the listing. Holding back the owners' upgrades would have stopped the world for as long as a restore is unfinished.

**Tests.** `late_changes::*` among the command's tests, `shift_resume_misses_owners_upgrade`, `shift_restore_overlaps_owners_upgrade`, `shift_resume_doubles_an_owner`.

**Cost.** The note has an optional field more. The listing spans the owners' shards. An owner that was deleted during the restore, over a retry window ago, causes a question too, since it can't be told from one whose forwarding address has expired.
