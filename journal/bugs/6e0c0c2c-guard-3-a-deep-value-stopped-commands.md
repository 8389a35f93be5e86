# guard-3: one deep value made `loom dead-letters` and `loom inspect` fail

2027-01-09 · the command · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** `guard_deep_argument_hides_dead_letters` and `guard_deep_value_stops_inspect`.

**Cause.** The operator's client parsed answers within the 128 levels of `serde_json`.

**Fix.** It has the bound of Loom's own reader. So has `Sandbox::inspect`.

**Tests.** `an_answer_may_hold_the_deepest_value`.

**Cost.** None.
