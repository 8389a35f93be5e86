# forms-2: `loom feed` acknowledged records that went into a removed file

2027-01-09 · the command · current

**Who found it.** A model that tested the fixes to values and feeds, on real nodes.

**How it showed.** `loom feed --consumer --follow >> FILE` ran, and the file was loaded and removed, as the command's own warning advised. The loader got 10 of 20 records (P154).

**Cause.** Writes and flushes succeed on a file that has lost its name.

**Fix.** The command then fails, and acknowledges nothing more. A file that never had a name is still taken, since its reader holds it open. The advice is now to load the file after the command has ended: nothing can save records that an operator removes unread.

**Tests.** `a_command_whose_reader_stops_early_fails_and_acknowledges_nothing`, and the check `forms_feed_into_a_removed_file`.

**Cost.** One `fstat` for each batch.
