# A call by name was overtaken by its session's later calls

2027-01-09 · clients · current

**Who found it.** A model that read the clients.

**How it showed.** In all four clients, a call by path went out while an earlier call by name was still looking for its context.

**Cause.** A call by name takes several steps, and each joined the session's queue at its end. Only calls to the same name waited for each other, and in Rust not even those.

**Fix.** A call by name holds its session's turn until it has an outcome. Later calls wait, and keep their deadlines. Ending the turn at the first sending would not do, since a rejection can have the event sent on. In Rust, `call_named` is now queued when it is called, as `call` is.

**Cost.** A session sends one call by name for each round trip. A server that calls many names at once needs a session for each actor. `call_following` is as it was: each of its events is a new one, and takes its turn when it is sent.

**Tests.** In the clients' suite, "later calls wait for a call by name, though it is sent on" and "calls that wait for a call by name keep their deadlines" failed for all four.
