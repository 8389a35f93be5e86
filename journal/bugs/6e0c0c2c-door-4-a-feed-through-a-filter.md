# door-4: `loom feed` through a filter lost records

2027-01-09 · the command · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** With `| filter | loader`, a loader that failed lost all 100 records, and `loom` ended with 0.

**Cause.** The command sees only that the filter has read them.

**Fix.** None has been tried. The bug is open.

**Tests.** `door_feed_through_a_filter`, expected to fail.

**Cost.** None yet.
