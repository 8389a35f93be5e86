# pipe-3: closed subscriptions count against the limit

2027-01-09 · clients · current

**Who found it.** A model that tested the clients and connectors, on real nodes.

**How it showed.** Players swapped 40 subscriptions for 40 others, under a limit of 64. In each of the four clients, 32 to 136 of 200 got the final `forbidden`. So did 136 of 200 mirrors in Rust.

**Cause.** Closing only marks the reader. The node is told at the client's next tick, but a new request goes at once.

**Fix.** In all four clients, closing tells the node at once. A subscription that is closed before its confirmation is withdrawn when that comes.

**Tests.** `pipe_closed_subscriptions_still_count` and `pipe_closed_mirrors_still_count`. In the clients' suite, "a closed subscription is withdrawn before the next is asked for" failed for all four, and its twin for mirrors for Rust.
