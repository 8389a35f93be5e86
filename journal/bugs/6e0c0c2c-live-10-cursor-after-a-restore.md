# live-10: a cursor from before a restore passed over records

2027-01-09 · authors and clients · current

## How it showed
A model that tested live games found it on real nodes. A consumer lost 500 records of the restored world, and was told that it had missed none.

## Cause
A cursor was checked against the chunk at its position. Once that had expired, any cursor was believed.

## Fix
A feed notes the position at which each leader of its shard first appended, and keeps those notes. A cursor names that reign, so it can be checked without its records.
A mark that the restore leaves was rejected, since a copy of the disks would have none.

## Test
`a_cursor_that_a_restore_has_undone_counts_as_none_though_its_records_have_expired`. The check is `live_cursor_after_restore`.

## Cost
About 20 bytes for each failover or move of a feed, for good. A cursor into expired records of data format 8 is still believed.
