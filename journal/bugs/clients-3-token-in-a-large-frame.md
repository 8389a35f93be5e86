# clients-3: the TypeScript client never connected again once 64 KiB of calls were waiting

2027-01-02 · clients · current

## How it showed
`clients_reconnect_with_backlog` gave `typescript 0 of 600, 12 connections`. It now gives 600 of 600 on one connection, in all four clients.

## Cause
A browser can't send a header, so the client presents its token in `auth`. That shared a frame with all that was sent again. Until it has
read a token, a node closes a socket at a frame of over 64 KiB, and every try was the same.

## Fix
`auth` goes out with only a `ping`, and the link opens at the `hello` that answers it. The node has then accepted the token, which
[clients-5](clients-5-refused-token.md) needs too. The other three clients use the header.

## Test
The script "what is sent again does not share a frame with the token", in `testing/clients/scripts/connections.txt`. The scripted nodes now
keep the limit of 64 KiB. It fails for TypeScript without the fix.

## Cost
One more round trip when the TypeScript client connects with a token.

## A second opinion
The reproduction gives 600 of 600 on one connection in all four clients. Nothing broke.
