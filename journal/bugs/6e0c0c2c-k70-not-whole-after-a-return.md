# K70: a cluster was once not whole a minute after two nodes had returned

2027-01-09 · lost nodes · current

**Who found it.** A model that ran the drill `lost_right_after_restarts` 44 times.

**How it showed.** [Once](../decisions/lost-is-held-by-each-voter.md), and the logs were not kept.

**Cause.** Unknown.

**Attempt.** The drill was rebuilt in the simulator, with random delays. It did not show the fault in 376 outages. One more had `tolerates` 0 five seconds after the return, at a shard that may just have been handed back, and was not followed further.
The script was then given 10 s, which a second reader called a forbidden change. It has its 5 s again.

**Tests.** `losses::a_cluster_is_soon_whole_when_nodes_return_that_were_declared_lost_just_after_restarts`, which passes.

**Cost.** None.
