# access-3: a backup with one bad key ended every node

2027-01-02 · security · current

## How it showed

A follow-up's cell with a key of one byte was restored. Each leader that delivered it panicked.

| reproduction | before | after |
| --- | --- | --- |
| `access_restore_ends_nodes` | fails: `loom restore` gave None; in 30 s nodes ended and were restarted 3 times. error: lane-0 panicked (a follow-up ends once), which is a bug in Loom: restart, and report it | passes: `loom restore` gave 3; in 30 s nodes ended and were restarted 0 times. |

## Cause

The engine splits a follow-up's key into a queue and a number, and joins them again in order to remove it. For a short key that gives another key. `import` stored any key.

## Fix

`backup::fragments` refuses a part unless every key that the engine takes apart has its kind's shape: follow-ups, dead letters, tasks, children, and timers, whose names
become keys of the timer index. The command now sends the whole file through `VET` before it sends any `IMPORT`, so such a file changes nothing. `VET` also checks that a part's `exists` and
`sleeps` are true to its cells, since the taking of names and the waking go by those.

Cells of unknown kinds are still stored, since nothing reads them. A retry record whose value is garbled is still found only by `IMPORT`, and stops the restore there.

## Test

`a_cell_whose_key_has_not_its_kinds_shape_is_refused` in `crates/runtime/tests/api/restores.rs`. It fails without the fix.

## Cost

A restore sends its file to the cluster twice. That was not timed.

## A second opinion

The reproduction passes. By reading, the vetting refuses no backup that a node has written: only values of over 64 KiB are split between parts, and it decodes none of those.

The garbled retry record became [restore-3](restore-1-restore-2-restore-3-unfinished-restores.md).
