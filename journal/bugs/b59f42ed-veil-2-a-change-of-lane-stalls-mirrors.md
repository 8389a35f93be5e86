# veil-2: a connection's change of lane stalls its large mirror

2027-01-10 · mirrors · open

**Who found it.** A model that wrote none of the code, by reading, and then on a real node.

**How it shows.** A server mirrors a room of a million entries, on a node of two lanes. It then sends most of its calls to a context of the other lane.
The node hands the connection over, and the mirror is silent for 2.3 to 3.5 s, while the room's events take under 0.1 s. The whole view then comes again. It takes no fault, and no context moves.
Those times are from an optimized build on a busy machine.

**Promise.** A mirror that has begun reflects each change within 1 s, unless a node has failed or calls wait (P81). The known issues excuse only a large view's start, and its context's move or failover.

**Cause.** `Mirrors::release` in `crates/gateway/src/gateway/mirrors.rs` drops the view, and `adopt` has the new lane copy and render it from nothing.
`Clients::hand_over` in `crates/node/src/clients/handover.rs` asks only whether the caller's rate can pay for the snapshots. A server has no rate, so any size passes.

**A fix for its kind.** Keep a connection where it is if its views are too large to be built well within a second, whatever its caller's rate. This has not been tried.
Until then, mirror on a connection of its own, or open it with `?lane=`.

**Check.** `mirror_stays_live_while_its_connection_changes_lane` in `testing/repro/checks/views/mirrors_among_lanes.py`. It failed in 3 of 3 runs, and its control passed in 2 of 2. The bug is open.
