# pipe-4: a large mirror stalls its player again and again

2027-01-09 · clients · current

**Who found it.** A model that tested the clients and connectors, on real nodes.

**How it showed.** On three idle nodes, players of all four clients mirrored such a view, and made one call a second. A call took 4 s about every 15 s, to the end of a run of 75 s. They had dialled through proxies; without those, one of the four did so. That did not happen with a view of 10 MB, or without a rate.

**Cause.** This is from reading. The first update takes more than the player's burst, so the node reads nothing for seconds, not even pings. The client takes the mirror to another node, which sends the whole view and charges for it again.

**Fix.** Not tried yet. A node could go on sending `hello` to a player who waits for its rate.

**Tests.** `pipe_large_mirror_stalls_calls_for_good`, expected to fail.
