# access-4: a restore wrote outside the subtree that it named

2027-01-02 · security · current

## How it showed

A file whose header named `/player:new` had a part of `/player:ada`, and overwrote her.

| reproduction | before | after |
| --- | --- | --- |
| `access_restore_outside_root` | fails: `loom restore` gave 0: 'Restored /player:new with 1 contexts, as of 2027-01-02T04:13:50Z.'; Ada's gold went from 2 to 1 | passes: `loom restore` gave 1: "error: FILE can't be restored: it says that it holds /player:new, but has a part of /player:ada"; Ada's gold went from 2 to 2 |

## Cause

Only the header's root was checked for being empty, and nothing compared the parts' paths with it.

## Fix

The command's first reading refuses such a file, also under `--check`. Each `VET` and `IMPORT` carries the backup's extent, and the node refuses a part outside it too. `VET` also
checks that every address in the file is empty, and not only the root. `SECURITY.md` says that a backup is trusted like an operator.

## Test

`a_file_with_a_part_outside_its_root_is_refused` in `crates/cli/src/backup/restore.rs`, and `a_part_outside_the_backups_root_is_refused` in
`crates/runtime/tests/api/restores.rs`. Both fail without the fix.

## Cost

None beyond that of [vetting](access-3-bad-key-in-a-backup.md).

## A second opinion

The reproduction passes. By reading, no other way for a part to write outside the extent was found.
