# types-8: a JSON client got Serde's marker around a `RawValue`

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** `types_raw_result`.

**Cause.** The marker is a map in MessagePack, and was turned into JSON as any other.

**Fix.** The transcoder writes the text itself, so records that were stored earlier come right too. It parses the text first, and keeps the marker around one that would break a client's whole frame, such as `1e999`.

**Tests.** `json_text` in `testing/api/tests/client_forms.rs`. A test in `golden.rs`, which demanded the marker from MessagePack, now demands the text.

**Cost.** One parse of each such text.
