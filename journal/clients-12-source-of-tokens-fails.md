# clients-12: calls were refused and subscriptions ended while the source of tokens failed

## How it showed
`clients_token_outage`: each language had 7 to 87 calls refused, and some subscriptions ended. Now none is, in all four.

## Cause
A link ended only when a fetch had failed after the expiry, which was up to 10 s late. No client asked again for a subscription or mirror
that had ended with its token.

## Fix
- A link ends a second before its token does, if the source has failed or has yet to answer.
- With a source, `unauthorized` on a subscription or mirror ends the link instead, and they resume with the next token. That covers a
  program that was asleep. With a fixed token they end as before.
- A token that has already expired is not replaced on the same connection. A call may have been refused for it, and if that reply were lost,
  later calls would have overtaken it.

## Test
The scripts "no call is sent with a token that has run out", "a subscription that ends with its token resumes with the next" and the same
for a mirror, which fail without the fix. TypeScript's `client.test.ts` has a source that hangs.

## Cost
A token's last second is not used if it can't be replaced. A source that succeeds, but gives an expired token, still gets calls refused.

## A second opinion
The reproduction passes. One route is still open. A client judges by its own clock whether it renews in time. If the network then holds up a
call and the `auth` behind it until the old token has expired, the node refuses that call and applies the next. If the refusal is lost too,
the call is sent again and takes effect second. `a_call_that_met_an_expired_token_is_not_overtaken_if_its_refusal_is_lost` plays this on a
real node, gets the places 2 and 1, and is expected to fail. It takes a renewal in a token's last seconds.

A node could close the connection at such an `auth`, but it invites a late one, and other clients may rely on that. The fix to try is for
the clients to send `ping` after `auth`, and to hold back new calls until its `hello`.
