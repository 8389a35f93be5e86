# wire-2: subscriptions ended when they met on one connection

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A player had 72 subscriptions on two nodes. One node was killed, and eight ended with `forbidden`.

**Cause.** The limit is for each connection, and a client resumes all on one.

**Fix.** Subscriptions and mirrors that are resumed may pass the limit. For each further 64, the connection takes the place of one more of the player's connections, until it no longer needs that. So what a player can hold at a node is bounded as before. With no place left the error is retryable. Spreading them in the clients would have failed those that keep one connection.

**Tests.** `mirrors_that_are_resumed_beyond_the_limit_take_the_places_of_connections`; `wire_subscriptions_meet_after_failure` on real nodes.

**Cost.** None.
