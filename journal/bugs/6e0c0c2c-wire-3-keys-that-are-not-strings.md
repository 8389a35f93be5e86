# wire-3: map keys that are not strings did not survive JSON

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A key `None` was stored as `Some("null")`, and tuples were refused.

**Cause.** Such keys were written as text, and nothing read them back.

**Fix.** [One reader of JSON](../decisions/one-reader-of-json.md) parses a key by the type that is wanted. `Some("null")` gets quotes of its own. A key with `Some(None)`, which no encoding tells from `None`, fails the event that would show it. The new test found that an internally tagged enum failed as a key, which is fixed too. A key of type `Raw` or `Value` still comes back from JSON as text: its type does not say what the text stands for.

**Tests.** `testing/api/tests/client_forms.rs`, and the four checks.

**Cost.** See the decision.
