# copies-1: a new node refused neither a restarting cluster nor its copy

2027-01-09 · cluster · current

**Who found it.** A model that took a wait out of a test, and then ran CI.

**How it showed.** The test passed in one run, and in the next the new node never refused either side.

**Cause.** The logs of 5 failures in 24 runs showed that nothing had mixed, as was first feared. The node refused each of the copy's nodes once, as *contested*. Such a refusal may pass, so it is told only if it is repeated after 3 s.
But a node that has joined greets its seeds no more, so the operator never heard of the copy.

**Fix.** A greeting that leaves the matter open is repeated after 3 s, and once more if need be.

**Tests.** `copies::a_new_node_that_meets_a_restarting_cluster_and_its_copy_joins_only_one` is in CI again, unchanged. Its variant with a wait (H25) is gone.

**Cost.** Up to two more handshakes for each such greeting.
