# Narrowing the integer keys of a map inside a value passed the schema check

## How it showed
By reading: `Value<BTreeMap<u64, _>>` could become `Value<BTreeMap<u8, _>>`. Events would then fail at every context with a larger key.

## Cause
JSON Schema has only a pattern for such keys, which says whether they have a sign.

## Fix
For each such map in a field, the field's own decoder is given a value that leads there and has a key that is no number. Serde's complaint names the type that it expected (`runtime/src/stored/integer_keys.rs`).
The ranges are compared if both builds have one. An untagged enum complains in other words, so maps within one are still not compared, nor are those that occur only in arguments. Such a value is never overwritten.

## Test
`stored_schema::the_integer_keys_of_a_map_within_a_value_may_widen_and_not_narrow`, in `runtime/tests/api`. It fails on the earlier code.

## Cost
A few decodings when a node starts. A map's type has one more optional member in the stored schema.

## A second opinion
The two cases that are not compared, in an untagged enum and in an argument, now have tests in `stored_schema.rs` that are expected to fail. Nothing else was changed.
