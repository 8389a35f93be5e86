# forms-3: a value's meaning depended on the length of its call

2027-01-09 · arguments · current

**Who found it.** A model that tested the fixes to values and feeds, on real nodes.

**How it showed.** Within eleven tags, the key `"null"` reached the handler as `None` in a short call, and as `Some("null")` in one of 400 KB. A number as a key was refused there. At 900 KB, five tags were enough.

**Cause.** A tagged enum's fields were printed and parsed again for each tag around them. Past a budget of 4 MiB they were read as plain Serde does.

**Fix.** The guard wraps Serde's buffer itself, so nothing is parsed again and there is no budget. See [the decision](../decisions/one-reader-of-json.md).

**Tests.** `a_long_call_keeps_its_forms_within_many_tags`, and the check `forms_deep_tags_in_a_long_call`.

**Cost.** A `RawValue` that comes before its tag is written again by way of a `serde_json::Value`, and need not keep the order of its keys.
