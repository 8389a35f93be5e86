# plug-2: C# bindings put optional arguments in alphabetical order

2027-01-10 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** `reward(#[default] gold: u32)` gains a last argument, `#[default] gems: u32`, and the bindings are written again. The method is now `Reward(uint? gems = null, uint? gold = null)`. The unchanged call `Reward(100)` still compiles, and gives 100 gems in place of 100 gold.

**The promise.** N335, with `docs/evolution.md`: to add an argument, make it an `Option` or `#[default]`, and write the bindings again.

**Cause.** The schema's `properties` are sorted by name, and only `required` keeps the author's order. `Type::object` in `crates/cli/src/generate/model.rs` therefore puts the optional arguments last, by name, and `Writer::method` in `csharp.rs` makes them positional. By the code, an argument that becomes an `Option` also moves behind the required ones. Python's arguments are by keyword, and TypeScript's an object.

**The fix.** An optional argument can only be named. A parameter of a type that no value fits stands before them, so `Reward(100)` does not compile.

**The other way.** The schema could give the author's order. But an argument that is added before another would still take its value, and the change from today's order would itself swap arguments without a word.

**The cost.** A program that gives optional arguments by place must name them when its bindings are written again. The compiler shows each call.

**The tests.** `takes_optional_arguments_only_by_name` in the clients' suite, and `csharp_argument_changes_its_place`. That check needed `Reward(100)` to compile. It now demands gold from that call if it compiles, and from the named one if not.
