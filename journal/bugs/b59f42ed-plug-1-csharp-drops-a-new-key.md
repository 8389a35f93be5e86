# plug-1: C# bindings drop a map's entry whose key is a new variant

2027-01-10 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A game ships with bindings for a `BTreeMap<Currency, u32>`, and a deploy adds a currency. The shipped game reads 5 gold and 7 gems as 5 gold, with no sign of the rest. If it sends the map back, the gems are erased and the call succeeds. As a list of pairs, the new variant arrives as `Unrecognized`, and the call is refused.

**The promise.** N343: a variant that the generated types don't know arrives as `Unrecognized`, and sending it back is refused. Adding a variant needs no step, by `docs/evolution.md`.

**Cause.** `schemars` describes a map whose keys are a plain enum as an object with one optional property for each variant. `Type::object` in `crates/cli/src/generate/model.rs` takes that for a struct, so C# gets a class with a member for each known variant, and ignores the others.

**The fix.** Each generated class keeps the members that it does not know in `UnrecognizedMembers`, and writes them back. That also mends the sibling, in which a struct's new member was erased on the same round trip. A `Dictionary` would have mended only maps, and would have broken every program that uses such a class. TypeScript and Python keep values as JSON gives them, so they lost nothing.

**The cost.** Reading an object takes one look-up in a set for each of its members.

**The tests.** `csharp_drops_a_new_variant_that_is_a_key`, and `RoundTrip.cs` in the clients' suite.
