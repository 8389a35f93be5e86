# clients-14: a panic in the Rust client's source of tokens hung it for good

2027-01-02 · clients · current

## How it showed
After one panic the client neither dialled again nor failed. Now it goes on as after any failed fetch.

## Cause
The source ran in a link's task, which died without telling the hub.

## Fix
`Tokens::fetch` catches the panic. It is the only code of the user's that a link runs.

## Test
`a_panic_in_the_token_source_does_not_stop_the_client_for_good`, which fails without the fix.

## Cost
None.

## A second opinion
Its test passes. It was read, and not attacked further.
