# restore-6: a restored forwarding address replaced a later one

2027-01-09 · backup and restore · current

## How it showed

A model that tested 6e0c0c2c on real nodes found it. After a restore in place, a payment to a pet's old address went to an earlier pet of that name, or round in a circle (`restore_forwards_to_a_stranger`, `restore_overwrites_forwarding`).

## Cause

The import overwrote the address's cell. But a context that has left the subtree does not go back to the time of the backup.

## Fix

The address's own forwarding address stands, unless it took the same context to a place within the subtree. A namesake's from the backup is kept among the earlier ones.
A restored context displaces a forwarding address, as any other that arrives does.

## Test

`in_place::a_later_forwarding_address_stays` of the command's tests, which failed before the fix.

## Cost

None.
