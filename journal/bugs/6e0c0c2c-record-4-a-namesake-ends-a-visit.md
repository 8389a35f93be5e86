# record-4: a namesake ended a connected player's visit

2027-01-09 · timers, follow-ups, tasks and names · current

## How it showed
A model that tested real nodes found it. All four clients were told `lapsed` when a new context took the path of the one that they attended (`record_namesake_ends_visit`, `libs_visit_namesake`).

## Cause
The query `loom.visit` went to the old path, and the namesake knew of no such visit.

## Fix
A ticket has its context's id. `loom.visit` and `loom.leave` answer `no_such_context` at any other context, with where the right one went. All clients follow that already, so none has changed.
A ticket of an earlier release has no id, and still goes by the path.

## Test
`namesakes::a_visit_goes_on_and_can_be_left_past_a_namesake` and `a_visitor_hears_that_its_context_was_deleted_though_it_has_a_namesake`, among the API's tests. The clients' suite has "visits follow their context past namesakes".

## Cost
A ticket has 64 digits, and had 50.
