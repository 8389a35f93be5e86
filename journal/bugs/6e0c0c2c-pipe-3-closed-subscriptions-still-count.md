# pipe-3: closed subscriptions count against the limit

2027-01-09 · clients · current

**Who found it.** A model that tested the clients and connectors, on real nodes.

**How it showed.** Players swapped 40 subscriptions for 40 others, under a limit of 64. In each of the four clients, 32 to 136 of 200 got the final `forbidden`. So did 136 of 200 mirrors in Rust.

**Cause.** Closing only marks the reader. The node is told at the client's next tick, but a new request goes at once.

**Fix.** In all four clients, closing tells the node at once. A subscription that is closed before its confirmation is withdrawn when that comes.

**Tests.** `pipe_closed_subscriptions_still_count` and `pipe_closed_mirrors_still_count`. In the clients' suite, "a closed subscription is withdrawn before the next is asked for" failed for all four, and its twin for mirrors for Rust.

## Before the confirmation

Such a subscription still counted until its answer came. Answers don't name their requests, so a client that had unsubscribed could not tell whether one was on its way.

| way | verdict |
| --- | --- |
| Unsubscribe, and send a `ping` as a fence. | The `hello` can overtake an answer that the lane has yet to send. |
| Hold new requests back until the abandoned ones are answered. | One shard that is down would delay subscriptions to all others. |
| Answer every unconfirmed request at `unsubscribe`. | Released clients would take that error for the answer to their next request. |
| A new message, `withdraw`, which does that. | Chosen. A node that does not know it refuses it, and answers the request as before. |

The Rust client also told nobody when its caller stopped waiting. TypeScript's API can't close a subscription before it is confirmed.

**Tests.** `a_subscription_that_is_given_up_unconfirmed_is_withdrawn_before_the_next_is_asked_for` was expected to fail, and now awaits `withdraw`. Also `a_request_that_is_withdrawn_has_one_answer`, and the script "so is one that is not confirmed yet".

**Cost.** One more kind of message.
