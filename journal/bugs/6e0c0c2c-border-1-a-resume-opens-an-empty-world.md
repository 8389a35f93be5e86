# border-1: a resumed restore opens an empty world

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A world's restore was killed while it waited for a paused node. Its `--resume` was killed while it vetted the file. The next `--resume` said that 29 contexts were restored, and opened a cluster that had none.

**Cause.** It came with the fix of K72. A closed cluster that has the backup's source and no note is taken for loaded. But resuming a restore that was still checking removes its note, and left its source.

**Fix.** A world's source is removed before such a note is.

**Tests.** `reach::a_world_that_was_never_loaded_does_not_pass_for_restored`, and the check `border_resume_opens_an_empty_world`.

**Cost.** One more request in that case.
