# again-1: a restore in place left dead letters unmarked at addresses that its backup lacks

2027-01-09 · backup and restore · current

## How it showed

A model that tested [restores in place](../decisions/restores-in-place.md) on real nodes found it. An account that was made after the backup sent a payment, which became a dead letter. The restore undid the account, and `retry --from` paid coins that nobody had paid (`restore_dead_letter_of_a_later_context`, `restore_dead_letter_at_a_later_address`).

## Cause

The import marks later dead letters, and it went only to the backup's addresses.

## Fix

The command lists the subtree's dead letters, and imports an empty part at each sender's address. A follow-up that is still pending at such an address, and is rejected later, is not marked.

## Test

`in_place::a_later_dead_letter_is_marked_at_an_address_that_the_backup_lacks` of the command's tests.

## Cost

One listing, and an event for each sender. The listing needs an answer from every shard. If it has none for 30 s, the restore stops and must be resumed.
