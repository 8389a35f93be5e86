# wire-13: a tagged empty struct

2027-01-10 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** The TypeScript compiler refused `{"type": "Rest"}`, which a node had sent, for its generated type.

**Cause.** `crates/cli/src/generate/typescript.rs` intersects the tag with the struct's type, which forbids every member.

**Fix.** A struct without members is left out of an intersection.

**Tests.** `wire_tagged_empty_struct_fits_no_value`, and `a_tagged_variant_that_holds_an_empty_struct_has_only_its_tag`.

**Cost.** None.
