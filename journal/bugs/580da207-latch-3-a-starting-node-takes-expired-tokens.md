# latch-3: A starting node with a slow clock still took expired tokens

2027-01-10 · clients · current

**Who found it.** A model that wrote none of the code, while it tried to break a fix on the real programs.

**How it showed.** One node of three started with a clock that was two hours behind, while clients dialled it with tokens that had expired an hour before. With an empty disk, up to 27 calls and 13 bans were applied in four starts. With its disk, 17 calls over WebSockets were applied, in 8 of 38 starts.

**Cause.** `Lane::awaits_time` in `crates/lane/src/lib.rs` holds no token back while the node knows of no cluster. The cause with a disk is not proved. `Node::check_undisputed` caps a lane's dispute by the node's latest time, which is the slow clock's until the end of the turn in which the first peer is heard.

**Fix.** Not fixed.

**Tests.** `latch_wiped_node_admits_an_expired_token` and `latch_restarted_node_admits_an_expired_token`, expected to fail. In their controls the clock is right.

**Cost.** None yet.
