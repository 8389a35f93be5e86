# latch-3: A starting node with a slow clock still took expired tokens

2027-01-10 · clients · current

**Who found it.** A model that wrote none of the code, while it tried to break a fix on the real programs.

**How it showed.** One node of three started with a clock that was two hours behind, while clients dialled it with tokens that had expired an hour before. With an empty disk, up to 27 calls and 13 bans were applied in four starts. With its disk, 17 calls over WebSockets were applied, in 8 of 38 starts.

**Cause.** `Lane::awaits_time` in `crates/lane/src/lib.rs` held no token back while the node knew of no cluster. With a disk, `Lane::finish` compared the clocks outside a turn, so the node was told only at the next tick. Until then `Node::check_undisputed` capped the lane's dispute by the slow clock's time.

**Fix.** A node that knows of no cluster holds tokens back too. Only `init` and `status` go by its own clock, or every founding would wait 2 s. An `auth` needs the node's time to be checked as well as its lane's, and the first lane tells the node at every turn until it is.

**Tests.** `latch_wiped_node_admits_an_expired_token` and `latch_restarted_node_admits_an_expired_token`. In their controls the clock is right.

**Cost.** In its first 2 s, a node without a cluster lets other HTTP requests wait, and answers `auth` with `unavailable`. While it has no cluster, a slow clock still lets an expired operator's token ask for `status` or `init`.
