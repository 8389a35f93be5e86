# libs-3: generated C# read a new variant as the only old one

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** `Wounded` arrived as `Healed`.

**Cause.** The generator took a union of one choice for that choice.

**Fix.** An enum stays a union, however it is tagged, and so has `Unrecognized`.

**Tests.** The clients' suite, with `typed/awkward.rs` and `typed/RoundTrip.cs`, and `libs_only_variant`.

**Cost.** New bindings give such an enum the shape of any other.
