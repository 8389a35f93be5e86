# away-3: calls stay at a cut-off node once all nodes are avoided

2027-01-09 · clients · current

**Who found it.** A model that tested the fixes to calls and clients, on real nodes.

**How it showed.** Three nodes lost each other for 15 s, the clients closed their mirrors, and two nodes met again. The next calls of some Rust clients took 25 s. Without mirrors, the longest took 2.3 s. With the mirrors left open, it took 0.1 s.

**Cause.** The fix of wire-9. Each node has turned the mirror away and is avoided for 30 s, so the client uses the one whose time ends first. A call's errors ask for 5 s, which does not change that order. The Python client has the same rule, though only Rust showed it.

**Fix.** Among nodes that are all avoided, a client takes the one that failed longest ago, for however long each is avoided.

**Tests.** `away_calls_stay_at_a_cut_off_node`. In the clients' suite, "a call leaves a failing node though all nodes have turned a mirror away" failed for all four.
