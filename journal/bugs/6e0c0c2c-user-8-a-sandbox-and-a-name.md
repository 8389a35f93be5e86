# user-8: a `Sandbox` panicked at a call by name

2027-01-09 · authoring · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** `user_sandbox_call_by_name`.

**Cause.** It took every target for a path.

**Fix.** `call` and `call_as` look a name up as a client does. They and `outputs` also give a client's JSON now: integer keys made them panic, and an infinite float was `null`.

**Tests.** `testing/api/tests/api/like_a_cluster.rs`.

**Cost.** An `f32` has the digits that a client sees.
