# wire-5: a Rust mirror could not read its own types

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** An infinite `f64`, a `u128` and tuple keys failed.

**Cause.** It read its JSON copy with plain Serde.

**Fix.** [One reader of JSON](../decisions/one-reader-of-json.md) serves the client too. Within a tagged enum that needs `#[loom::data]`: with plain derives Serde's buffer still gives an error.

**Tests.** `a_member_is_read_in_its_own_type`, `testing/api/tests/client_forms.rs`, and `wire_rust_mirror_can_not_read_its_types`.

**Cost.** A typed read of a mirror prints the member and parses it.
