# The Python and C# bindings left out a null

2027-01-02 · clients · current

## How it showed
By reading, and then in a test. For a member such as `#[serde(default = "five")] limit: Option<u64>`, `patch(limit=None)` sent `{}`, and the handler got `Some(5)`.
A nested `Option` that reads null as "clear it" got "leave it". In C#, a value that was read and sent back changed in the same way. A plain `Option` reads both alike, nested or not.
TypeScript and Rust send what they are given.

## Cause
Both generators used the language's null to mean that an optional member was left out.

## Fix
A schema does not tell whether null and absence are read alike, so the two are kept apart for every member that may be either.
In Python such an argument defaults to `...`. In C# it is an `Optional<T>`, to which a `T` converts, and a class's member is a property that remembers whether it was set or read.
An argument of the type `Json` stays as it was, since it has `Json.Null`.

## Test
`bindings: awkward types compile, and fit what serde writes`, in `testing/clients`, runs `typed/nulls.py` and `typed/Nulls.cs`. Its round trip through C# no longer forgives a missing null.
It fails in both languages without the fix.

## Cost
Bindings must be generated again, and those for C# need this client. Such a member is no longer a field, so it can't be passed by `ref`. No protocol changes.

## A second opinion
Keep the fix. The test passes in Python, C# and TypeScript, and so do Emberfall's Python and C# bindings on real nodes. The changed round trip is stricter than the old one.
By reading, TypeScript's `stringify` keeps a null, and Rust has no generated bindings. None are checked in, so none are stale.
In C#, `null` for an optional argument of the type `Json` still leaves it out. The guide did not say so, and now does.
