# pipe-4: a large mirror stalls its player again and again

2027-01-09 · clients · current

**Who found it.** A model that tested the clients and connectors, on real nodes.

**How it showed.** On three idle nodes, players of all four clients mirrored such a view, and made one call a second. A call took 4 s about every 15 s, to the end of a run of 75 s. They had dialled through proxies; without those, one of the four did so. That did not happen with a view of 10 MB, or without a rate.

**Cause.** This is from reading. The first update takes more than the player's burst, so the node reads nothing for seconds, not even pings. The client takes the mirror to another node, which sends the whole view and charges for it again.

**Fix.** While a socket has input that waits for its caller's rate, the node sends it a frame without messages: at once, and then at each tick. Every client takes any frame as a sign of life. A `hello` would be taken for the answer to a ping, and so upset the client's clock.

**Cost.** A player still waits up to 5 s once, after the view has come.

**Tests.** `pipe_large_mirror_stalls_calls_for_good`, and `a_player_who_waits_for_its_rate_still_hears_from_the_node`.
