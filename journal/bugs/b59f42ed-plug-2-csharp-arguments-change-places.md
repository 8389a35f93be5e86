# plug-2: C# bindings put optional arguments in alphabetical order

2027-01-10 · clients · open

**Who found it.** A model that wrote none of the code, on real nodes.

**How it shows.** `reward(#[default] gold: u32)` gains a last argument, `#[default] gems: u32`, and the bindings are written again. The method is now `Reward(uint? gems = null, uint? gold = null)`. The unchanged call `Reward(100)` still compiles, and gives 100 gems in place of 100 gold.

**The promise.** N335, with `docs/evolution.md`: to add an argument, make it an `Option` or `#[default]`, and write the bindings again.

**Cause.** The schema's `properties` are sorted by name, and only `required` keeps the author's order. `Type::object` in `crates/cli/src/generate/model.rs` therefore puts the optional arguments last, by name, and `Writer::method` in `csharp.rs` makes them positional. By the code, an argument that becomes an `Option` also moves behind the required ones. Python's arguments are by keyword, and TypeScript's an object.

**A fix for its kind.** Have the schema give the order of all arguments, and keep it. Where C# can't, as for an optional argument before a required one, or wherever an order could change, make a positional call fail to compile.

**Check.** `csharp_argument_changes_its_place`. The bug is open.
