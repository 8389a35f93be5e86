# clients-12: calls were refused and subscriptions ended while the source of tokens failed

2027-01-02 · clients · current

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
The reproduction passes, but one route was left. A client judges by its own clock whether it renews in time. If the network then held up a
call and the `auth` behind it until the old token had expired, the node refused that call and applied the next. If the refusal was lost too,
the call was sent again and took effect second.

## The node keeps the order
A connection remembers the calls that it has refused as `unauthorized` (`node/src/clients/unauthorized.rs`). A later call of the same client
whose `ack` does not cover them gets `unavailable`, once, which leaves the usual gap in its pipeline. That error is behind the refusal in the
stream. So a client that sends the call again either has the refusal, or sends the refused call first. A connection that has refused over 256
calls is closed at its next call with a valid token, so that a stranger can't make it remember more.

The tests are in `testing/system/tests/node/security.rs`. `a_call_that_met_an_expired_token_is_not_overtaken_if_its_refusal_is_lost` got the
places 2 and 1 without the fix. Two more cover a client that goes on after its refusal, and the bound.

It costs a client that sends no `ack` one retry after a late `auth`. The protocol is unchanged.

| considered | why not |
| --- | --- |
| Clients hold back new calls from `auth` until a `ping` is answered. | It costs a round trip at every renewal, and helps no client of another author. |
| The node closes the connection at a late `auth`. | Its refusal invites one, and a client may rely on that. |
| The refusal leaves a gap itself. | It is final, so a client that sends no `ack` would never close the gap. |

## A second opinion on that
Duplicates, `ack`s and gaps around a late `auth` were gone through by reading, and none lets a call pass for a client that keeps the protocol. A client that sends the later call
twice, without the refused one and before it has any reply, can still be reordered. It has then skipped an event whose outcome is open, which the protocol forbids and Loom's clients never do.
The same weakness showed with [refusals that depend on the build](clients-12-refusal-lost-in-a-deploy.md).
