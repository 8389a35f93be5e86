# guard-1: a banned operator lifted her own ban

2027-01-09 · security · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** `guard_banned_operator_at_an_empty_disk`: she sent a request's head to a node on an empty disk, and its body once the node had joined.

**Cause.** The ban was checked with the token, when the node knew of none, and never again.

**Fix.** An operator's request carries its subject into the lane, which has the directory. The lane holds it, for up to half a second, until the node has heard the cluster. It checks the ban then, and before each further step.
A change of a ban first reads a majority, so her own ban always arrives before she can publish. The events of backups now wait until the node is let in, as all other calls did. This replaces two special cases for nodes that have just started.

**Tests.** `bans::a_banned_operator_lifts_no_ban_through_a_node_that_has_yet_to_hear_of_it` in the simulator, which failed before.

**Cost.** Requests other than `status` wait up to 300 ms after a start. A node with an intact disk that hears nobody for that long still goes by the bans that it saved.
