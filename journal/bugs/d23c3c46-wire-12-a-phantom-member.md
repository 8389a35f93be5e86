# wire-12: a phantom member

2027-01-10 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** The TypeScript compiler refused a node's result for its generated type. [An earlier fix](dd14cff1-phantom-data-in-bindings.md) had mended only a `PhantomData` that is no member.

**Cause.** `name_schemas` in `crates/macros/src/data.rs` leaves such members to `schemars`, which takes them for `()`.

**Fix.** The macro describes such a member as Loom's marker.

**Tests.** `wire_phantom_member_is_typed_null`, and `a_member_of_phantom_data_is_described_as_a_struct_without_members`.

**Cost.** None.
