# clients-5: a token that nodes refused was never replaced

2027-01-02 · clients · current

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
One more round trip when TypeScript connects with a token.

## A token that can't be replaced
A client with a fixed token, which was refused after it had connected, dialled for ever while its calls waited. That is also what happened when such a
token simply expired.

A client is now *locked out* when it has no connection, its latest dial of every node has failed, and one of those was a refusal of its fixed token.
Its calls, subscriptions and mirrors then fail with `unauthorized`. It goes on dialling and serves again if a node takes the token, since the
fault may be a node's clock or key. One node that refuses beside one that works fails nothing. With a source of tokens, everything waits as before.

The tests are the script "what waits fails while the only token is refused", for all four clients, and
`a_call_fails_when_the_only_token_is_refused_after_the_client_has_connected`. Both fail without the fix. The cost is that a client with a fixed
token fails its calls, where it used to wait, if one node has a wrong key while all others are down.

## A second opinion
It broke after an outage of the client's own network. Every node's latest dial had then failed, so one refusal by a misconfigured node locked the client out, and
failed its calls, though all other nodes were sound. Now a failure counts only if its dial began after the first refusal, so each node is tried again first. The script
"one node that refuses the only token fails nothing" failed in all four clients. A lock-out can take one more wait between dials.

That change was read once more in all four clients, and not run. No fault was found: only the first refusal resets the dials, so a client whose token all nodes refuse is still locked out.
