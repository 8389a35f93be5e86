# K313: after a long outage, a client stayed at its cut-off node for up to 12 s

2027-01-10 · clients · current

**Who found it.** The model that designed [the stay](../decisions/players-go-back.md), which noted it as the price.

**The cause.** A stay took up to 12 s. It then ended only at the next error, which a node may hold back for 3 s.

**The fix.** A stay takes 6 to 8 s, and a call that waits ends it within half a second.

**What is left.** One other node is tried after each stay. If that one is cut off too, the client waits for another stay.

**The cost.** By arithmetic, a client spends about 77% of a general outage at its base, where it spent 81%. The recovery of sixty nodes was not measured again.

**The tests.** `a_stay_leaves_time_to_reach_another_node_within_ten_seconds`, and the two scripts about a long outage in `cuts.txt`.
