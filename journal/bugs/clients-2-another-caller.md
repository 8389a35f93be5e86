# clients-2: a call was applied twice, the second time as another caller

2027-01-02 · clients · current

## How it showed
`clients_other_subject` gave `applied 2 times, ok` in all four clients. It now gives `applied 1 times, unauthorized`.

## Cause
Event ids are scoped to the token's subject and role. A session sent its open calls again on the next connection, whatever that one's token
was, and the node found no record for the new caller.

## Fix
A session notes the caller under which it sends. If its connection has another, and any of its calls may have been applied, all its open
calls fail with `unauthorized`, which says nothing about an earlier copy. The unsent ones fail too, since they could overtake one that is
still on its way. A session with nothing in doubt goes on as the new caller.

## Test
The script "a call that may have been applied is never sent as another caller". It fails without the fix.

## Cost
Calls that are open when the caller changes end without a known outcome. Only the old caller's token could learn it.

## What was considered and not done
Closing the client at a token of another caller would be simpler, but a guest who signs in is an ordinary thing, and mirrors already cope
with it.

## A second opinion
The reproduction passes in all four clients. A reading of the Rust and TypeScript outboxes found no other route.
