# wire-9: a mirror stayed stale between two cut-off nodes

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** 3 to 6 of 20 clients stayed stale for 40 s.

**Cause.** A node gives up after 5 s, just as the client's suspicion of the other one ends.

**Fix.** None has been tried. The bug is open.

**Tests.** `wire_mirror_between_two_cut_off_nodes`, expected to fail.

**Cost.** None yet.
