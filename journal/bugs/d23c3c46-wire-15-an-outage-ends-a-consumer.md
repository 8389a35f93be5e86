# wire-15: an outage ends a consumer

2027-01-10 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** With a retry window of 20 s, two of three nodes were paused for 35 s. The loops of the TypeScript, Python and C# consumers then failed with `expired`. A lost network does the same.

**Cause.** A consumer nearly always has a read in flight, whose id grows old. The clients pass its `expired` on, although a read or an acknowledgement can be sent anew without harm.

**Fix.** In all four clients, a read or an acknowledgement that gets `expired` is made anew, once. A second `expired` is reported, so that one that lasts does not look like an empty feed.

**Tests.** `wire_outage_ends_a_consumer`, the script in `feeds.txt`, and Rust's `a_consumers_call_that_has_expired_is_made_anew`.

**Cost.** None.
