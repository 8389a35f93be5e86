# admin-5: a build that renamed a feed was let in

2027-01-09 · deploys · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** The build did not retire the old name. `loom check-build` named the difference but exited with 0, and the node served.

**Cause.** `Kind::outline` clears `feeds`, so `Build::ids` takes the build for the one that is running.

**Fix.** Not fixed yet.

**Tests.** `admin_renamed_feed_is_let_in`, expected to fail.

**Cost.** None yet.
