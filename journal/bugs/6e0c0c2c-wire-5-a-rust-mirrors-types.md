# wire-5: a Rust mirror could not read its own types

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** An infinite `f64`, a `u128` and tuple keys failed.

**Cause.** It reads its JSON copy with plain Serde.

**Fix.** None has been tried. The bug is open.

**Tests.** `wire_rust_mirror_can_not_read_its_types`, expected to fail.

**Cost.** None yet.
