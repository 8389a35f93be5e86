# tally-9: A step of one clock decided on tokens

2027-01-10 · access · current

**Who found it.** A model that wrote none of the code, in a record of the real programs under faults.

**How it showed.** One running node of five had its clock stepped by a day. After a step ahead, good tokens got 401 over HTTP. After a step back, tokens that had expired an hour ago were served. Calls without an id also got `expired` once the clock was right again. A node that started with a fast clock refused good tokens too, though it could hear all others.

**Cause.** `Node::cluster_time` in `crates/node/src/node.rs` adds an offset to the wall clock. The first lane renews that offset only at its ticks, so a step counts in full until the next. At a start the offset is zero.

**Fix.** The node's time is an offset from the monotonic clock, as a lane's is. The case of a start is fixed with [wire-16](d23c3c46-wire-16-expired-tokens-at-a-start.md).

**Tests.** The three `tally_clock_` checks. In their controls all clocks are right.

**Cost.** None.
