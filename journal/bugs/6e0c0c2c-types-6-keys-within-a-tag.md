# types-6: a JSON client could not send a tagged enum that holds integer keys

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** `types_tagged_keys`.

**Cause.** Serde reads such an enum through a buffer, in which a key is only a string.

**Fix.** [One reader of JSON](../decisions/one-reader-of-json.md) is given each buffered field again. That also covers an adjacent tag that comes after its content.

**Tests.** `testing/api/tests/client_forms.rs`.

**Cost.** Each field of such an argument is printed and parsed once more.
