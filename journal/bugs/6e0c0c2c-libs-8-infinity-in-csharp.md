# libs-8: an infinite float stopped a typed C# mirror or consumer

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** `libs_infinity_in_csharp`.

**Cause.** `AsDouble` knew only numbers, and nodes send such a float by its name.

**Fix.** It knows the three names, and such a `double` is sent by its name, which nodes now read. So does the Rust client in JSON. TypeScript and Python get the string and can send it back; they still refuse a bare NaN.

**Tests.** The clients' suite, with `typed/awkward.rs` and `typed/RoundTrip.cs`.

**Cost.** The C# and Rust clients no longer refuse to send NaN. A JSON client can now give a handler a float that is not finite, as a binary one always could.
