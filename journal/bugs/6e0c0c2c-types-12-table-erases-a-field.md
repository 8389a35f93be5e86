# types-12: publishing a table erased another field

2027-01-09 · authors and clients · current

## How it showed
A model that tested types found it on a real node. With the table `prices_7686`, the first publishing emptied the map `ledger_3685`.

## Cause
A table's second side has its id with one bit flipped, and the checks for equal hashes knew only first ids. They also lacked two of Loom's own fields, `$shared` and `$dismissals`.

## Fix
Such a context does not compile, as with any two names of one hash. The check of a deploy refuses a clash with a former field.
Keeping both sides under one id was rejected: every stored table would need converting, to spare one pair of names in eight million a renaming.

## Test
`twin_field.rs` among the recorded compiler errors, which replaces the check `types_twin_field`, and `a_table_whose_second_side_has_a_former_fields_cells_is_refused`.

## Cost
A program with such a pair must rename one of them.
