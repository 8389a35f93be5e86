# author-7: A read-only method wrote if a timer, its owner or its own context called it

2027-01-10 · authoring · current

**Who found it.** A model that wrote none of the code, which wrote handlers from the manual and ran them on real nodes.

**How it showed.** An `#[event(read_only)]` that added to a counter failed for a client and for a follow-up. For a timer and for its owner, the write was stored.

**Cause.** One flag said both that nothing may be written and that the whole event only reads. The second lets it start over on a snapshot, and pass on values that it has read in part. So the flag could not be set for a part of an event that writes elsewhere.

**Fix.** The flag has three states (`Writing`), and travels with each call to another shard. Every call of a read-only method goes through `Scope::without_writes`, which forbids writes until the method has returned or been suspended. An upgrade that the method meets may still write.

**Tests.** `read_only` in the `api` tests, and the check `read_only_method_never_writes`.

**Cost.** A few instructions for each call of a read-only method. `Prepare` has a third value in one byte, so the protocol between nodes changes. A build that relied on such writes now fails those events.
