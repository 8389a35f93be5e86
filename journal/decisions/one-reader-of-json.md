# One reader of JSON for nodes and the Rust client

2027-01-09 · clients · current

**Problem.** Nodes give JSON forms to what JSON lacks: keys that are no strings, floats that are not finite, wide integers. Plain `serde_json` read arguments and mirrors, and knew none of them. Five bugs were this one.

**Options.** Only the last was built, so there are no numbers.

- *Refuse these types at compile time.* That breaks programs which only store them.
- *Turn JSON into MessagePack by the stored schema.* The Rust client has no schema, and a schema does not spell out every key.
- *Derive tagged enums ourselves.* That removes Serde's buffer, but changes how stored values are read.
- *Let the wanted type decide, in the guard that wraps the parser already.* One pass, and the store's reader is untouched.

**Tags.** Serde buffers a tagged enum, out of the guard's sight. `deserialize_with` on each field would bring it back, but a named field with that can't be absent. So the derive is given a module as its `serde`, whose `MapAccess` reads each value through Loom. At first a buffered field was printed and parsed again, within a budget. That was [slow](../bugs/6e0c0c2c-forms-4-nested-tags-held-a-node.md), and [wrong](../bugs/6e0c0c2c-forms-3-deep-tags-in-a-long-call.md) past the budget. Now the guard wraps the buffer.

**`None` as a key.** The protocol fixes it as `"null"`, and a plain string key must stay as it is. So `Some("null")` gets quotes. MessagePack does not show a `Some`, so the writer marks that key with a header that is longer than it need be, which no other reader minds. In the same way a binary client marks arguments that it has made from JSON.

**What it leans on.** The methods of `MapAccess` that Serde's derive calls, and the names of its `TaggedContentVisitor` and its buffer's types. `testing/api/tests/client_forms.rs` fails if any changes.

**Cost.** A JSON call sets a thread-local, and each field of a tagged enum reads it, in either encoding. Nothing stored has changed its form.
