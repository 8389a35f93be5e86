# shift-4: a rescue does not say that there were shared tables

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** A region was taken out of a rescue into a new cluster. The command asked nothing, and a price of 100 read as missing. A backup that directly followed the first publishing did the same.

**Cause.** `header` in `crates/cli/src/backup/rescue.rs` always writes `has_tables: false`. A backup goes by the shard's floor of revisions, which rises only later.

**Fix.** A restore reads the tables' manifest from the cells of `/` if the file has those, which also serves older files. A backup asks `/` whether it has published.

**Tests.** `repeats::a_rescue_and_a_prompt_backup_know_of_the_shared_tables`, `shift_rescued_subtree_lacks_tables`.

**Cost.** A subtree's backup waits up to 2 s for a root that does not answer, and then goes by its own shard's floor.
