# shift-3: a fork takes no bans from its original's later backup

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** A player was banned after a fork. A region of a later backup was restored into the fork, with the words "and 1 bans". The fork served her.

**Cause.** `has_had_bans` in `crates/cli/src/backup/restore.rs` holds for every backup of a shared history, also one from after the fork.

**Fix.** None has been tried. The bug is open.

**Tests.** `shift_fork_lacks_later_bans`, expected to fail.

**Cost.** None yet.
