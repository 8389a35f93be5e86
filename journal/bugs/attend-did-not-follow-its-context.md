# `attend` did not follow its context in three clients

2027-01-09 · clients · current

**Who found it.** A model that tested the clients, by reading.

**How it showed.** A visit to a context that had just changed owner began in TypeScript. In Rust, Python and C# it failed with `no_such_context`.

**Cause.** Those three sent `loom.attend` as a plain call, though the visit's later calls follow `moved_to`.

**Fix.** All four follow it.

**Tests.** In the clients' suite, "a visit begins where its context has gone" failed for those three.
