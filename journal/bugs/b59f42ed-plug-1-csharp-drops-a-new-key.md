# plug-1: C# bindings drop a map's entry whose key is a new variant

2027-01-10 · clients · open

**Who found it.** A model that wrote none of the code, on real nodes.

**How it shows.** A game ships with bindings for a `BTreeMap<Currency, u32>`, and a deploy adds a currency. The shipped game reads 5 gold and 7 gems as 5 gold, with no sign of the rest. If it sends the map back, the gems are erased and the call succeeds. As a list of pairs, the new variant arrives as `Unrecognized`, and the call is refused.

**The promise.** N343: a variant that the generated types don't know arrives as `Unrecognized`, and sending it back is refused. Adding a variant needs no step, by `docs/evolution.md`.

**Cause.** `schemars` describes a map whose keys are a plain enum as an object with one optional property for each variant. `Type::object` in `crates/cli/src/generate/model.rs` takes that for a struct, so C# gets a class with a member for each known variant, and ignores the others.

**A fix for its kind.** Let the schema mark a map as a map, whatever its keys, and generate a `Dictionary` for it. A struct's unknown members are lost on the same round trip, so classes could also keep what they don't know and write it back.

**Check.** `csharp_drops_a_new_variant_that_is_a_key`. The bug is open.
