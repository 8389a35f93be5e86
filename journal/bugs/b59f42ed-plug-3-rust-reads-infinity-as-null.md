# plug-3: the Rust client reads an infinite float as `null`

2027-01-10 · clients · open

**Who found it.** A model that wrote none of the code, on real nodes.

**How it shows.** A Rust client with default settings reads a result or a feed's record as a `serde_json::Value`, as the example of `Consumer` does. An infinite float is then `null`, which passes for `None`. With the JSON encoding it is `"Infinity"`. The clients' suite runs the Rust client only in JSON.

**The promise.** P115: one call answers alike in the two encodings.

**Cause.** `typed` in `crates/client/src/session.rs` decodes the MessagePack directly, and `serde_json::Value` takes a float that is not finite for `null`. Only if that decoding fails does it go by way of JSON. So by the code one record's form also depends on the others of its batch, and an `f32` has other digits. `Payload::to_value` does the same to an output.

**A fix for its kind.** When a type asks for a value of any form, give it the JSON form in both encodings. Run the clients' suite in the binary encoding too.

**Check.** `rust_client_reads_infinity_as_null`. The bug is open.
