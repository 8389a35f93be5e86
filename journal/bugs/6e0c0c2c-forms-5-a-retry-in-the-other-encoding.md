# forms-5: two rare values are not recognized in a retry in the other encoding

2027-01-09 · retries · current

**Who found it.** A model that tested the fixes to values and feeds, on real nodes.

**How it showed.** A call in JSON with the key `Some("null")`, or with a `RawValue`, was applied. The same call in binary got `expired`, as one that reuses an id. It is not applied twice.

**Cause.** The digest knows no types. That key has quotes in JSON, and none in a client's MessagePack. A `RawValue` is text under a reserved key there.

**Fix.** Not tried yet. Digests are stored, so they can't simply change.

**Tests.** `forms_retry_in_the_other_encoding`, expected to fail.
