# shift-3: a fork takes no bans from its original's later backup

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** A player was banned after a fork. A region of a later backup was restored into the fork, with the words "and 1 bans". The fork served her.

**Cause.** `has_had_bans` in `crates/cli/src/backup/restore.rs` holds for every backup of a shared history, also one from after the fork.

**Fix.** Only the cluster that took a backup is taken to have had its bans. A sibling: a resumed restore forgot that a later backup had been here, since its claim had replaced that source, and brought back a lifted ban. The note now keeps that.

**Tests.** `bans::a_fork_takes_those_of_its_originals_later_backup`, `bans::a_resumed_restore_brings_back_none_that_was_lifted`, `shift_fork_lacks_later_bans`.

**Cost.** A fork does not know when it was made. So a backup from before the fork brings its bans too, unless the fork remembers their lifting, as it does for a week.
