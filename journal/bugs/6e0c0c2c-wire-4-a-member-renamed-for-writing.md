# wire-4: generated C# erased a member

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** Reading and saving a value lost a member that has `rename(serialize = …)`.

**Cause.** The schema for clients has only the name that is read.

**Fix.** None has been tried. The bug is open.

**Tests.** `wire_bindings_miss_a_renamed_member`, expected to fail.

**Cost.** None yet.
