# lead-9: C# sent a `1.0` that it had read back as `1`

2027-01-10 · clients · current

**Who found it.** A model that wrote none of the code, on a real node.

**How it showed.** A `serde_json::Value` with `1.0` came back from the C# client as an integer, and no longer equalled itself.

**Cause.** `Json` wrote every double by its shortest digits.

**Fix.** A number that was read with a fraction or an exponent is written with one. A double that a program makes is written as before, since a whole one may be meant for an integer.

**Test.** `csharp_makes_a_whole_float_an_integer`.

**Cost.** None. JavaScript has one type for both numbers, so the TypeScript client still sends `1`.
