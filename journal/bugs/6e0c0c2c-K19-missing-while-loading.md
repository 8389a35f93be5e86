# K19: during a subtree's restore, contexts that were not loaded yet answered as missing

2027-01-09 · backup and restore · current

## How it showed

A model noted it while mending other restores, and another showed it on 6e0c0c2c. A call got `no_such_context`, and a payment became a dead letter (`restore_known_missing_while_loading`).

## Cause

A context was closed only by its own first part.

## Fix

The command closes the addresses of all contexts before it loads any, the root's first. One mark at the root would not do, since a call goes straight to its own context's shard.

## Test

`in_place::a_context_that_is_yet_to_be_loaded_is_not_missing` of the command's tests, which failed before the fix.

## Cost

One more event for each 128 contexts of a subtree. Ending a restore by hand now means opening its unloaded addresses too.
