# studio-2: A marked method that its own context called was not undone by its error

2027-01-10 · authoring · current

**Who found it.** A model that wrote none of the code, which wrote handlers from the manual and ran them on real nodes.

**How it showed.** A tavern called its own `#[internal] order` for two guests, and went on when the poor one was refused. The price stayed in the till, so 11 coins became 18. The same loop in the tavern's owner kept 11.

**Cause.** Only the typed reference and the dispatcher set a savepoint. The author's method stayed a plain Rust method, so `self.order(..)` passed both.

**Fix.** `#[loom::events]` moves the body of each marked method that returns something, or is read-only, to a hidden method, which Loom's own paths call as before. A method with the author's name takes its place, and sets the savepoint (`crates/macros/src/own_call.rs`). It takes the scope from its `Cx`, or else from the context's first field. A method that has neither can change nothing.

Three other ways were weighed. A savepoint in the body itself would be paid by every event, and twice by every owner's call. A hidden field for the scope would break `let Self { a, b } = self` and unit structs. To refuse the call would refuse the guide's own style.

**Tests.** `own_calls` in the `api` tests: internal methods, events, a further block, a `home`, and a context without fields. On real nodes, `own_internal_method_is_undone`.

**Cost.** Nothing on the path of a client's or an owner's call. Backtraces show `__plain_order` for `order`. The compiler may no longer report a context's first field as unread.
