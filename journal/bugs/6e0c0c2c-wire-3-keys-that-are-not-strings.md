# wire-3: map keys that are not strings did not survive JSON

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A key `None` was stored as `Some("null")`, and tuples were refused.

**Cause.** Such keys are written as text, and nothing reads them back.

**Fix.** None has been tried. The bug is open.

**Tests.** `wire_none_as_a_key_comes_back_as_a_name`, `wire_none_as_a_key_is_hidden_by_a_name`, `wire_tuple_keys_can_not_be_sent`, `wire_rust_json_arguments_with_number_keys`, expected to fail.

**Cost.** None yet.
