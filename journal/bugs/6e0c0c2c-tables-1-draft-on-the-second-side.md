# tables-1: every other draft had no schema

2027-01-09 · authors and clients · current

## How it showed
A model that tested the fixes for rollouts found it on real nodes. An old root staged a row over one that had a later build's member. The event should have waited, and was rejected with `handler_failed`.

## Cause
What other builds store in a field was looked up by the field's id. A draft on a table's second side has another, so the member seemed to be no build's.

## Fix
Both of a table's ids lead to its schema.

## Test
`an_old_root_waits_to_replace_a_staged_row_with_gold_on_either_side_of_its_table`.

## Cost
None.
