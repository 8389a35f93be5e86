# assent-1: a long sweep never ends beside other sweeps

2027-01-09 · nodes, moves and balancing · current

**Who found it.** A model that tested [the turns of sweeps](6e0c0c2c-convoy-1-sweeps-queue-at-the-rooms.md) on real nodes, and had written none of the code.

**How it showed.** A sweep with 800 further calls took 1.4 to 3 s alone. Three at once had no outcome in 20 s on an idle cluster, and nor had one beside five short sweeps a second. Each showed in two runs of two. At 9a5f1701 all ended in about 4 s.

**Cause.** A turn that others wait for ends after five timeouts, or half a second. Every round of calls asked for the turn again, so the attempt then started over, and outlasted its next turn too.

**Fix.** An attempt asks for a turn once: when it begins, or when it turns out to be a sweep.

**Tests.** `sweeps_that_outlast_their_turns_end`, and the checks `assent_long_sweeps_never_end` and `assent_short_sweeps_starve_a_long_one`. Their first versions repeated one read, which was too quick to show it.

**Cost.** Sweeps that outlast their turns overlap the next ones, and meet them at the locks as they did before.
