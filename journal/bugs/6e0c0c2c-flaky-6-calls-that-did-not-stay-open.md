# flaky-6: a test relied on calls staying open at a node that had given up on its shard

2027-01-10 · tests · current

**Who found it.** A model, by repeating the test on a busy machine.

**How it showed.** `a_players_open_calls_count_against_its_limits_even_if_it_hangs_up` gave up waiting for abandoned calls to use up a player's four connections, in 1 of 98 runs, and more often with 16 copies at once.

**Cause.** The test was wrong. It paused two of three nodes, so that each call would stay open for seconds. But once the shard is out of reach, the gateway gives a call up at its next look, within 50 ms. From then on the test passed only if it got four calls in between two looks.

**Fix.** That part is now a test of its own, whose lane is stuck in a handler, so each call does stay open for seconds. The part about retries first sees them use up the connections, and then hangs up.

**Tests.** `a_players_open_calls_count_against_its_connections_even_if_it_hangs_up` and `a_players_open_calls_count_against_its_limits_until_they_end`, which passed 180 runs of 180.

**Cost.** None.
