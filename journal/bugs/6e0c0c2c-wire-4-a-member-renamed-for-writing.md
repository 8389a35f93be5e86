# wire-4: generated C# erased a member

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** Reading and saving a value lost a member that has `rename(serialize = …)`.

**Cause.** The schema for clients had only the name that is read.

**Fix.** It has the name that is written, which `#[loom::data]` demands to be read too. That covers variants, `rename(deserialize = …)`, `rename_all` and `cfg_attr`. A second schema for results was rejected: every type would have two classes, and a result could not be sent back.

**Tests.** The clients' suite, with `typed/awkward.rs` and `typed/RoundTrip.cs`, and `wire_bindings_miss_a_renamed_member`.

**Cost.** Bindings must be generated again, and then have another name for such a member.
