# backup-10: a backup showed a table's draft under its name

2027-01-09 · backup and restore · current

## How it showed
A model that tested backups found it. `loom inspect --from` gave a staged rent of 9,999 as the table, and the published rows under a number.

## Cause
Cells were named by their first ids, without a look at the manifest.

## Fix
The manifest says which side is shown under the table's name, and which as `NAME.draft`.

## Test
`a_backup_of_format_8_shows_its_published_tables_apart_from_their_drafts`. The check is `backup_inspect_shows_the_draft`.

## Cost
None.
