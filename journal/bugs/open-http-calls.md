# A player's open HTTP calls were outside his limits

2027-01-02 · flow control · current

**How it showed.** By reading. Sixteen unread replies could take 1 GiB against a limit of 64 MiB, and a player who hung up got his connection back while his call went on.

**Cause.** A body counted only while it arrived, and a reply not at all. The HTTP server dropped a request, with its permit, when the connection ended.

**Fix.** A body counts until its call is answered, and the reply until it is sent. A request goes on when its sender hangs up. If a caller's memory is used up already, a reply of 4 KiB or more is replaced by
`unavailable`. So the largest result can still be fetched, one at a time, and a retry gets it from its record.

**Tests.** In `node::attacks`: `a_players_unread_replies_count_against_its_memory` and `a_players_open_calls_count_against_its_connections_even_if_it_hangs_up`.

**Cost.** An abandoned request keeps its connection until it is answered: 5 s at most for a call, and its own time limit for an operator's. A call without an id whose reply is withheld is in doubt, as after a timeout.

**What remains.** The buffers of idle HTTP connections are bounded only by their number.

## A second opinion

Reading found no break. A withheld reply is `unavailable`, which never claims that the call was not applied.
