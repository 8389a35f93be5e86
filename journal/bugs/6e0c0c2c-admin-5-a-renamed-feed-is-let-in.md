# admin-5: a build that renamed a feed was let in

2027-01-09 · deploys · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** The build did not retire the old name. `loom check-build` named the difference but exited with 0, and the node served.

**Cause.** `Kind::outline` clears `feeds`, so `Build::ids` takes the build for the one that is running.

**Fix.** An outline may leave out only what the earlier record may not have known. So a build stands for a record only if it has that record's feeds. The same mistake let a build pass that had dropped a field from `converts`, and that is compared too. The first fix's test asked the sandbox, which does not know of running builds.

**Tests.** `a_build_that_lacks_a_feed_or_a_conversion_is_not_taken_for_the_running_one`, and the check `admin_renamed_feed_is_let_in`.

**Cost.** None.
