# clients-5: a token that nodes refused was never replaced

## How it showed
- `clients_refused_token`: no outcome in any client, though the source would have given a good token. Now `ok` in all four.
- `clients_wrong_token`: TypeScript connected, and then had no outcome. Now connecting fails with the node's reason, as in the others.

## Cause
The source was asked again only at half of a token's life. TypeScript also counted a link as open before its token was judged, and took
`undefined` for a token that never expires.

## Fix
A 401, or an `unauthorized` that is no reply, makes the token due, so the source is asked again, at most twice a second. TypeScript opens a
link only when the node has answered a `ping` that follows `auth`, and takes anything but a string for a failed fetch.

## Test
The script "a token that nodes refuse is replaced", which fails without the fix; and a forged token on a real node, in
`testing/clients/real.py`.

## Cost
One more round trip when TypeScript connects with a token. A client that has connected once, and whose only token is then refused, still
keeps trying: its calls wait, and it reports that it is not connected.

## A second opinion
Both reproductions pass. The wait of a client whose only token is refused after it has connected is still open, and is shown by
`a_call_fails_when_the_only_token_is_refused_after_the_client_has_connected`, which is expected to fail.
