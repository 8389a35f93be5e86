# plug-3: the Rust client reads an infinite float as `null`

2027-01-10 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A Rust client with default settings reads a result or a feed's record as a `serde_json::Value`, as the example of `Consumer` does. An infinite float is then `null`, which passes for `None`. With the JSON encoding it is `"Infinity"`. The clients' suite runs the Rust client only in JSON.

**The promise.** P115: one call answers alike in the two encodings.

**Cause.** `typed` in `crates/client/src/session.rs` decodes the MessagePack directly, and `serde_json::Value` takes a float that is not finite for `null`. Only if that decoding fails does it go by way of JSON. So by the code one record's form also depends on the others of its batch, and an `f32` has other digits. `Payload::to_value` does the same to an output.

**The fix.** `Payload::to_value` reads MessagePack through a guard, which gives a `serde_json::Value` each float as JSON has it: the name of one that is not finite, and the shortest digits of an `f32`. That covers results, records and outputs, at any depth. Typed floats are read as before.

**What is left.** Serde reads a tagged or untagged enum, and a flattened struct, from a buffer of its own. A `Value` within such a type of the client's is out of the guard's sight, and still gets `null`, since the buffer cannot tell it from a typed float. `a_value_of_any_form_within_a_tagged_enum_keeps_an_infinite_float` shows that, and is expected to fail.

**The tests.** `a_value_of_any_form_has_the_same_floats_in_both_encodings`, and `rust_client_reads_infinity_as_null`.
