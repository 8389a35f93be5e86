# field-16: a `jwks.json` that was left behind admitted other games' tokens

2027-01-09 · security · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** `field_key_set_is_left_behind`: after an issuer had moved to a URL, another game's token got 200.

**Cause.** That of [field-1](6e0c0c2c-field-1-a-key-set-named-otherwise.md).

**Fix.** The same. `status` and the log name such a file.

**Tests.** `the_key_folders_set_admits_only_the_issuer_that_an_operator_has_named`, with `copy.json`.

**Cost.** None.
