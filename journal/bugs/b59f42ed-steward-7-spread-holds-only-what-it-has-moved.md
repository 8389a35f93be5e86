# `loom spread` holds only what it has moved

2027-01-10 · placement · open

Found by a model that wrote none of the code, on real nodes, with no fault.

**How it shows.** Twelve idle regions have been moved to three nodes. `loom spread` says: "The contexts are spread evenly. For 12 hours only load or a rule moves them."
A minute after a rolling restart, one node has all twelve.

**Promise.** Those words, and `docs/autoscaling.md`.

**Cause.** `keep_share` is called only at a shard that takes a move of `loom spread`. One that had enough already, or that gives, goes on folding its contexts back.

**A fix for its kind.** That of steward-6.

**Check.** `spread_holds_what_was_even_already`. The bug is open.
