# later-2: A subtree's restore brings no bans into a cluster that was restored from a restored cluster's backup

2027-01-09 · security · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** A third cluster was restored from the backup of a restored copy. It then got a new subtree from the original's later backup, with `--yes`. The command reported one ban, and the banned player was served.

**Cause.** `has_had_bans` in `crates/cli/src/backup/restore.rs` compares the stamps of different clusters. A restored cluster's are above all that its original gives out.

**Fix.** Only an earlier backup of the same cluster counts.

**Tests.** `later_copy_of_a_copy_lacks_bans`.

**Cost.** None.
