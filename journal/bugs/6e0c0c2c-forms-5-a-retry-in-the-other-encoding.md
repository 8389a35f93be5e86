# forms-5: two rare values are not recognized in a retry in the other encoding

2027-01-09 · retries · current

**Who found it.** A model that tested the fixes to values and feeds, on real nodes.

**How it showed.** A call in JSON with the key `Some("null")`, or with a `RawValue`, was applied. The same call in binary got `expired`, as one that reuses an id. It is not applied twice.

**Cause.** The digest knows no types. That key has quotes in JSON, and none in a client's MessagePack. A `RawValue` is text under a reserved key there.

**Fix.** Digests are stored, so they can't simply change. [A build with such an argument is refused](../decisions/types-that-survive-json.md).

**Tests.** `forms_build_with_types_that_json_loses`, and `forms_retry_in_the_other_encoding` for the types that take their place.
