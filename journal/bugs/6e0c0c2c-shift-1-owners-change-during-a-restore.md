# shift-1: a restore asks about its owners only at its start

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** A region's restore was interrupted, or paused, and a deploy turned all coins into cents. The restore then succeeded without a question, and 500 cents came back as 5. In another run an owner changed owner before `--resume`, and then existed twice.

**Cause.** `load` in `crates/cli/src/backup/restore.rs` looks at the owners only up to the stage `Naming`. They can't see the subtree until it is listed, which is after all is loaded.

**Fix.** None has been tried. The bug is open.

**Tests.** `shift_resume_misses_owners_upgrade`, `shift_restore_overlaps_owners_upgrade`, `shift_resume_doubles_an_owner`, expected to fail.

**Cost.** None yet.
