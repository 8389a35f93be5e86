# twin-13: a fork that keeps players out passes `/healthz`

2027-01-10 · identity · current

**Who found it.** A model that wrote none of the code, by reading, and then on the real programs.

**How it showed.** A torn fork answered 200 there, and `unavailable` to a game server.

**Cause.** `serving` in `crates/node/src/http/probes.rs` knows of a missing id, but not of the fork's gate.

**Fix.** Not fixed yet.

**Tests.** `twin_closed_fork_passes_healthz`, expected to fail.

**Cost.** None yet.
