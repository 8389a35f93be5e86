# group-5: a revived cluster did not stop beside the real one

2027-01-09 · lost nodes · current

**Who found it.** A model, in one of three runs of CI.

**How it showed.** All nodes had lost power. The two sides refused each other, but the revived one ran on.

**Cause.** Inferred, not shown. Since the fix of second-1, the real side must prove that it had committed past the revival before its own recovery election. After a loss of power it may know too few of its entries to be committed.

**Fix.** None has been tried. The bug is open.

**Tests.** `copies::a_cluster_that_a_declaration_has_revived_stops_for_good_when_it_meets_the_real_one` is the test that failed. It fails only at times, so it can't be marked as expected to fail, and runs only nightly. With the real nodes only killed, 2 of 24 simultaneous runs did not end in 30 s either, and their logs were not kept. So there may be another cause.

**Cost.** None yet.
