# user-7: a `Sandbox` dropped old outputs

2027-01-09 · authoring · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** `user_sandbox_forgets_outputs`.

**Cause.** It asked the shard for what it still kept.

**Fix.** It keeps a transcript of all outputs, as a subscriber would have got them.

**Tests.** `testing/api/tests/api/like_a_cluster.rs`.

**Cost.** One test of an option for each output, in a cluster too.
