# client-4: TypeScript's `-0` was no integer in a value of any form

2027-01-10 · clients · current

**Who found it.** A model that wrote none of the code, on a real node.

**How it showed.** `Math.round(-0.2)` was sent for a `Raw`, and stored as a float. Every query that read it as an integer was then refused.

**Cause.** The client wrote `-0.0`, so that a float keeps its sign. Only a type of integers made 0 of that.

**Fix.** The client writes `-0`. A node reads that as the integer wherever any value is wanted, and a float still gets its sign. The parser gives both spellings as one double, so the node then looks at the text, as it does for an `f32` that is a tie.
Arguments that have both spellings keep floats, and no library of Loom's writes those.

**Tests.** `a_zero_with_a_sign_is_an_integer_in_a_value_of_any_form_unless_it_has_a_fraction` and `zero_of_typescript_is_no_integer_in_a_raw`. The scripts' stand-in for a node now reads `-0` with its sign, as a node does for a float.

**Cost.** Arguments with such a zero in a value of any form are decoded twice. It takes the new client. Values that are stored stay floats.
