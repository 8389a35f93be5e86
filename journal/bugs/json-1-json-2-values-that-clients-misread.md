# json-1, json-2: a long key turned a value into `null`, and bindings mistyped integers of 128 bits

2027-01-02 · clients · current

## How it showed
Both were found by reading.
- **json-1.** A result, an output or a visible value reached a JSON client as `null` if a map in it had a key that was no string and had over 1,024 bytes of JSON, such as a tuple with a player's text.
  For an `Option` that reads as `None`.
- **json-2.** `loom generate` gave `u128` and `i128` the type `number` in TypeScript and `int` in Python, though clients get them as arrays of sixteen bytes.

## Cause
Such a key is written as JSON and then quoted. Keys within keys double at each level, and the bound against that hit every long key. The generators went by the schema's `integer`, which is true only of arguments.

## Fix
A key may also have eight times the bytes of its MessagePack, which is more than any needs that has no such keys within it (`protocol/src/transcode.rs`). The wide integers are `unknown` and `Any`, as they were `Json` in C# already.

## Tests
`a_long_key_that_is_no_string_is_written_but_keys_within_keys_are_bounded`, which fails without the fix, and a case in `json_schema_becomes_typescript`.

## Cost
None.

## What remains
A value with maps as keys of maps, many levels deep, is still shown as `null` in JSON.

## A second opinion
By reading only, no fault was found. Each level of keys within keys doubles its quotes, so a long key passes its bound within a few dozen levels, and can't be copied without end.
