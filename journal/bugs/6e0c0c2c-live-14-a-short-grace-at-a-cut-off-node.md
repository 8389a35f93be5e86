# live-14: a visit with a short grace lapsed at a cut-off node

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A visit with a grace of 1 s lapsed, though its client could reach two sound nodes.

**Cause.** The gateway sent its visitors away 3 s after an unanswered call, and so up to 4 s after the shard had last heard of them. The lease is 3 s.

**Fix.** It sends them away as soon as the shard has been out of reach for 0.8 s, once in each outage. A longer lease would have delayed every true lapse.

**Tests.** `a_node_that_is_cut_off_sends_visitors_and_mirrors_away_within_the_lease`; `live_visit_lapses_at_cut_off_node` on real nodes.

**Cost.** Visitors reconnect once more when their shard loses its majority.
