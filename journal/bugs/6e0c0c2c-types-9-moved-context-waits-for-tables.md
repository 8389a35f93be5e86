# types-9: a moved context waited for the tables

2027-01-09 · authors and clients · current

## How it showed
A model that tested types found it on real nodes. A hall that had moved to a new node waited 5 to 12 s for 30 MB of tables.

## Cause
A move did not ask whether its target had the tables.

## Fix
The offer names the revision that the source reads. A target that has none, or is amid a table of several pieces on its way to that one, answers that it is busy.
A target that has only missed the latest publishing still accepts. A faster fetch would only have shortened the wait.

## Test
`a_context_moves_to_a_new_node_only_once_that_has_the_tables`. The check is `types_tables_move`.

## Cost
A new node gets contexts later, and until then an operator's move to it must be repeated.
