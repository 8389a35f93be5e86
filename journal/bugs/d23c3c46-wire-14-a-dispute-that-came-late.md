# wire-14: a dispute that came late

2027-01-10 · access · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A node with a right clock started, and heard only one whose clock was two hours behind. For about 150 ms its WebSockets took a token that had expired an hour ago, and that token's calls were applied.

**Cause.** A session has its lane's time, which goes back as soon as the slow clock is heard. But `Node::check_undisputed` has the dispute only from the first lane's next tick, in `crates/node/src/worker/mod.rs`.

**Fix.** A session also goes by its lane's own dispute, but only up to the latest time that the first lane has published. So a lane that has not yet heard a peer's testimony turns no good token away.

**Tests.** `wire_right_clock_admits_an_expired_token`.

**Cost.** Each call on a WebSocket reads one more number.
