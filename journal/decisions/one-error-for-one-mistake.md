# One error for one mistake

2027-01-01 · authors and clients · current

**The problem.** Of 14 deliberate mistakes, a first user found five compiler errors confusing. The worst was an argument whose type lacked
`#[loom::data]`: it gave an error from each piece of generated code that used the type, and none named the cure.

**First try.** A check with a good message, placed before the rest, only raised the six errors to seven. The others come from inside
serde's and schemars' derives, and can't be reworded.

**What worked.** The compiler says nothing about a type that it failed to work out. So each method has a constant that checks its types,
and generated code names them by way of that constant: `<Skin as Checked<IS_DATA>>::Type`. If the check fails, there is one error.
This relies on how the compiler recovers, which it does not promise. The recorded messages will show if that changes.

**The others.**

- A bound on an `impl` gives "its trait bounds were not satisfied", and ignores the trait's own message. The same bound on each
  method shows it. So `Cx`'s methods repeat theirs.
- `self` in a rule is caught by the macro.
- The error for two `#[loom::events]` blocks can't be reworded, and one expansion can't know of another. A second error now quotes
  a trait whose name states the rule. Allowing several blocks would need each to be listed in one place, and was not built.
- `create("global")` still says "expected `&Name`". Accepting literals too would make the parameter generic, and then
  `create(&id.into())` no longer compiles. `loom::name!("global")` replaces the `parse().unwrap()`.
