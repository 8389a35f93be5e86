# author-5: Of two `guard` options, the first was dropped

2027-01-10 · security · current

**Who found it.** A model that wrote none of the code, which wrote handlers from the manual and ran them on real nodes.

**How it showed.** `#[event(guard = IS_KEEPER, guard = IS_UNLOCKED)]` compiled, and a player who was not the keeper emptied the vault.

**Cause.** Each macro had a parser of its own, in which a later option took the place of an earlier one. So it was with `allow`, `home`, `check`, `to`, `grace`, and the options of contexts and tasks.

**Fix.** All options are read by `crates/macros/src/options.rs`, which refuses a second one of a name unless it is listed as gathered. Guards and checks must all hold. A second `allow` is refused, since its author may mean either "and" or "or".

A search for other marks that compiled and did nothing found these, which are now refused with what to write: `#[default(5)]`, whose value was dropped; `#[default]` on an `#[args]` struct; either mark on a parameter that Loom supplies; `findable`, `placement` and `#[groups]` on the root; and an `#[on_leave]` parameter of another type, which could fail at every visit's end.

**Tests.** `marks::each_of_several_guards_must_hold` and `marks::each_of_several_checks_must_pass` in the `api` tests, `repeated_options` and `idle_marks` in the `mistakes` test, and the check `first_of_two_guards_is_asked`.

**Cost.** A build that misuses a mark no longer compiles.
