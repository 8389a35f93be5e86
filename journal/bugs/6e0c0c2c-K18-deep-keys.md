# K18: deeply nested keys turned a view into `null`

2027-01-09 · clients · current

**Who found it.** It was a known issue, which a model had found.

**How it showed.** `restore_known_deep_keys_are_null`.

**Cause.** Each key around a key doubles its quotes, so the transcoder gave up, at a point where only `null` could be sent.

**Fix.** The encoder refuses to give clients keys more than four deep, so the event fails or the mirror ends with an error. The transcoder has room for four. Refusing the type at compile time was rejected, since a `Raw` can hold such a value too.

**Tests.** `a_key_that_clients_could_not_read_is_not_written`.

**Cost.** Binary clients could read such values, and no longer get them.
