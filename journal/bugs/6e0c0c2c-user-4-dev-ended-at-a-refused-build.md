# user-4: `dev` ended, and removed its world, at a refused build

2027-01-09 · authoring · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** `user_dev_ends_at_a_refused_build`.

**Cause.** It went back to the last build that had finished its roll. The cluster had let a later one in, and so refused that.

**Fix.** It goes back to the newest build that has not failed. If none is left, it keeps the data and waits for a rebuild.

**Tests.** `a_dev_cluster_outlives_builds_that_fail_amid_a_roll`.

**Cost.** Copies of builds are kept until a roll finishes.
