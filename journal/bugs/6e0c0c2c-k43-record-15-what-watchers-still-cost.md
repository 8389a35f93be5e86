# K43 and record-15: what watchers still cost

2027-01-09 · outputs and mirrors · current

Models found both, and both are open. The fixes below were thought through, and not built.

## K43: a player holds an update of a large view on each socket
An update is exact at one stamp, so it keeps its entries while the view goes on. A cursor would need none of its own, but must either hold the view still for its slowest reader,
or go on to a newer stamp and send again what has changed behind it, which never ends for a reader who is slower than the changes. To close the connection would keep a large view from every player.
`a_client_that_stops_reading_holds_no_whole_update` is expected to fail.

## record-15: an idle shard with a watcher writes once a second
Each renewal is answered after a commit, which proves that its sender still leads. A renewal with nothing new could be answered at once, since a leader resigns when it hears no majority.
But the renewals' silence is also how a gateway learns that it is cut off, so watchers would leave such a node about a second later. A mirror's probe also draws a stamp, which must be logged.
The check is `record_known_idle_watched`.
