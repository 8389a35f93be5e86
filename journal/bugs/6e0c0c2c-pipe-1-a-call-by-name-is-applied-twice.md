# pipe-1: a call by name is applied twice in Rust

2027-01-09 · clients · current

**Who found it.** A model that tested the clients and connectors, on real nodes.

**How it showed.** A payment committed, and its reply was lost. Its context changed owner, and the next token named the new one. The one call was applied twice, and returned `ok`.

**Cause.** `call_named` looks the name up again after any `forbidden`, and sends a new event. That error says nothing about an earlier copy. The other three clients do so only if there was none.

**Fix.** Not tried yet. The Rust outbox counts copies too, and could tell `call_named`.

**Tests.** `pipe_call_by_name_is_applied_twice`, expected to fail.
