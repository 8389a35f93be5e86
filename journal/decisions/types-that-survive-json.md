# A type that clients see must survive JSON

2027-01-10 · clients · current

**Problem.** Four known wrong answers had one cause: JSON has fewer values than Rust. `Some(None)` and `Some(())` reached clients as `null`. A key of type `Raw` came back as text. A tagged enum that is not Loom's read the key `None` as `Some("null")`.
A call with that key, or with a `RawValue`, had another digest in binary than in JSON, so its retry got `expired` although it was applied. [Each earlier mend](one-reader-of-json.md) gave one more value a form of its own, and left a narrower case.

**Options.** Only the last was built, so there are no numbers.

| option | verdict |
| --- | --- |
| A form for `Some(None)`, such as `[null]` | It changes version 1 of the protocol and all four clients, and does nothing for digests, which are stored and know no types. |
| Fail the event that meets such a value | It fails in production, for one player, and can't help an argument: the `null` has lost its meaning before it comes. |
| Refuse the types at compile time | A constant for "holds such a type at any depth" is a cycle for a recursive type. The error could not name the member either. |
| Walk the stored schema | It records `Option<Raw>` as any value, and a unit struct like `()`, though `Option<Unit>` survives. It has no results or outputs, and its form can't change. |
| **Note the flaws while a Rust type describes itself, and refuse the build at its start** | `Types::option` and `Types::map` have the Rust types at hand, so the message has their names. Each type says only what its own top is in JSON. |

**What is checked** is what a client can meet: events' arguments and results, marked fields of refusals, outputs, facts and visible fields. `Option<()>` is ordinary Rust between contexts, and stays so.
`cx.former` is no such place, so an upgrade reads the old values exactly. That is the way out for a stored, visible field.

An `Option` of `serde_json::Value` is refused too, though it loses only `Some(Null)`. Leaving it out of the rule would have been the next narrower case. So is a key of type `Option<u8>`, which would survive: one rule is easier to keep in mind than one that depends on the key.
A `Raw` is not looked into. It promises its bytes to handlers, and plain JSON to JSON clients.

**A wrong guess.** A member `Option<Option<T>>` that is left out when it is `None` looked safe, as the usual way to write a patch. It is so only on the way out. Serde reads both `null` and absence as `None`, so a client that cleared a value changed nothing.

## Numbers

**`-0`.** An earlier try had TypeScript write `-0`, and was taken back because a node refused that for an integer, and `Math.round(-0.2)` is such a value. The node now reads it as 0 wherever an integer is wanted, within tags too. `1.0` is still no integer.

**`bigint`.** The bindings type an integer as `number | bigint` unless its range fits 2^53. Always giving a `bigint` would be simpler to use, but the client has no schema at run time.

**`f32`.** The parser gives a double, and rounding twice errs if that lies halfway between two singles. Reading each `f32` from its own text would not help within a tagged enum, where Serde's buffer has only the double.
So the reader notes that it has met a tie, looks the digits up in the whole text, and reads the text once more. Other calls pay one thread-local flag. A call that has two spellings of one tie, on either side of it, is refused.

**Tests.** `testing/api/tests/api/client_types.rs`, `client_forms.rs`, `forms_build_with_types_that_json_loses` on real processes, and "a zero keeps its sign" in all four clients.

**Cost.** Programs with such types must change them. TypeScript programs must narrow integers of 64 bits. No stored form and no schema's id has changed.
