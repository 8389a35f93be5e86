# An idle replica whose manifest was missing removed its segments

2027-01-02 · disks · current

**How it showed.** By reading, and then in a test. An only replica started empty and stale, and erased itself a minute later, with all that was left of its shard.

**Cause.** A missing manifest was noticed only by the gap before the log's first entry. An idle replica's log is empty.

**Fix.** A replica whose state names a last entry, and which has neither entries nor a manifest, is damaged. So it keeps its files until a leader has let it rejoin, and an only replica keeps them for good.

**Test.** `an_idle_only_replica_keeps_its_segments_when_its_manifest_is_missing`, which fails without the fix.

**Cost.** None.

**A second opinion.** The change was read and its test was run, and nothing was found. No other experiment was aimed at it.
