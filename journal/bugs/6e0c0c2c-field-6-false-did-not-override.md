# field-6: `LOOM_INSECURE=false` did not override the file

2027-01-09 · security · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** `field_variable_can_not_turn_insecure_off`: the node started without TLS and tokens.

**Cause.** Each setting was merged by hand, and switches with `||`, since they could not tell false from absent.

**Fix.** Switches are optional like all other settings, and one merge by name serves all, so a new setting can't be forgotten.

**Tests.** `every_setting_has_one_order_of_precedence_and_an_empty_value_hides_nothing` runs one table over all settings. It needs the new types, so only the check was seen to fail before.

**Cost.** The switches of `NodeArgs` are `Option<bool>`.
