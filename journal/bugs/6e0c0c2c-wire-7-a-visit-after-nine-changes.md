# wire-7: a visit ended after nine changes of owner

2027-01-09 · clients · current

## How it showed
A model that tested real nodes found it. All four clients gave a visit up if its context had changed owner nine times while they reconnected (`wire_visit_after_nine_changes_of_owner`).

## Cause
They asked with the call that follows eight times, and took its last rejection for the visit's end. `leave` took it for success.

## Fix
Both go on for as long as a rejection has `moved_to`, with a short pause after each eight. The way has no ring, since the ticket names its context.

## Test
The clients' script "a visit follows its context through any number of changes of owner".

## Cost
None.
