# pipe-1: a call by name is applied twice in Rust

2027-01-09 · clients · current

**Who found it.** A model that tested the clients and connectors, on real nodes.

**How it showed.** A payment committed, and its reply was lost. Its context changed owner, and the next token named the new one. The one call was applied twice, and returned `ok`.

**Cause.** `call_named` looks the name up again after any `forbidden`, and sends a new event. That error says nothing about an earlier copy. The other three clients do so only if there was none.

**Fix.** The hub marks a `forbidden` as declined if it answers the call's only copy. `call_named` sends a new event only then, or after a rejection. Otherwise it forgets the path, and returns the error. The same mistake could tell `given_up` or `no_such_context` for an applied call, if the second search failed.

**Tests.** `pipe_call_by_name_is_applied_twice`. In the clients' suite, "a name is looked up again if a rule refuses its old path" had left Rust out, and now has it. "A call by name that may have been applied is not told `given_up`" is new. Both failed for Rust.
