# field-12: a file beside the log kept a node from starting

2027-01-09 · operations · current

## How it showed
A model that tested real nodes found it. A copy of a log file, or a note with an accent in its name, lay in `log/`. The node did not serve after its next start (`field_copy_of_a_log_file`, `field_stray_file_with_an_accent`).

## Cause
`raft-engine` lists the folder itself. It reads a name's first 16 bytes as a number, and looks only at the ending after that. Loom's own listing took `7.raftlog` for a log file and any `.spare` for its own, and a rescue failed to copy a log that had a folder in it.

## Fix
A file is the log's only if it has just the name that Loom gives. Before each recovery all others move to `log/other-files-N/`, with a warning. A rescue copies only the log's own. To refuse the start would have been simpler, but one script could then stop every node.

## Test
`files_that_others_leave_beside_the_log_stop_neither_a_start_nor_a_rescue_and_are_kept`, which failed before.

## Cost
Loom moves files that are not its own. It never removes them.
