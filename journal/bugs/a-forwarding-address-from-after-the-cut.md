# A snapshot read named an address from after its stamp

2027-01-02 · timers, follow-ups, tasks and names · current

## How it showed
By reading, and then in the test below. A snapshot read found no context at a path, and its `no_such_context` had a `moved_to` from a change of owner after the read's stamp.

## Cause
`Scope::moved_to` read the live page, and not the cut.

## Fix
It reads the page as every other read of the run does.

## Test
`a_missing_context_has_not_gone_where_it_went_after_the_cut`, in the engine, which failed before.

## Cost
None.

## A second opinion

It was read, and its test passes. Nothing was found.
