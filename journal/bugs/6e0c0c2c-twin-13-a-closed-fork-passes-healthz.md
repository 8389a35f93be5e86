# twin-13: a fork that keeps players out passes `/healthz`

2027-01-10 · identity · current

**Who found it.** A model that wrote none of the code, by reading, and then on the real programs.

**How it showed.** A torn fork answered 200 there, and `unavailable` to a game server.

**Cause.** `serving` in `crates/node/src/http/probes.rs` knows of a missing id, but not of the fork's gate.

**Fix.** A secure node fails that check while it keeps players out of a fork. `/caughtupz` does not, as with a missing id.

**Tests.** `twin_closed_fork_passes_healthz`.

**Cost.** A new fork is healthy about a second later.
