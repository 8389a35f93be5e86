# copies-1: a new node refused neither a restarting cluster nor its copy

2027-01-09 · cluster · current

**Who found it.** A model that took a wait out of a test, and then ran CI.

**How it showed.** The test passed in one run, and in the next the new node never refused either side.

**Cause.** Unknown. Until its lanes have told that they serve again, an original that was idle looks like an old state of its unforked copy. An earlier fix was thought to have ended that.

**Fix.** None has been tried. The bug is open.

**Tests.** `copies::a_new_node_that_meets_a_restarting_cluster_and_its_copy_joins_only_one` has no wait. It fails only at times, so it can't be marked as expected to fail, and runs only nightly. CI has the test with its wait again, which hides this bug.

**Cost.** None yet.
