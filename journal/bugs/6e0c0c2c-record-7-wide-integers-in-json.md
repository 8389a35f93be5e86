# record-7: a JSON client could not send back a 128-bit integer

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** `record_retry_wide_number_in_json`.

**Cause.** Only the reader of MessagePack knew the sixteen bytes.

**Fix.** [One reader of JSON](../decisions/one-reader-of-json.md) takes both forms.

**Tests.** `wide_integers` and `wide_keys` in `testing/api/tests/client_forms.rs`.

**Cost.** None.
