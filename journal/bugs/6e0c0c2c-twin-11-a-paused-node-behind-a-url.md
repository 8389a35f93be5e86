# twin-11: a restore misses a paused old node behind an `https` URL

2027-01-10 · operators' tools · current

**Who found it.** A model that wrote none of the code, by reading, and then on the real programs.

**How it showed.** An old node with such a public address was paused while its backup was restored. The restore succeeded, and both clusters then confirmed events. With `HOST:PORT` it is refused.

**Cause.** `sign_of_life` in `crates/cli/src/backup/old_nodes.rs` tries only TLS there. The handshake counts as part of connecting, so its timeout passes for an address that takes no connections.

**Fix.** After a timeout with no answer, the command tries a bare connection, and counts the address as silent if that is made.

**Tests.** `twin_paused_old_node_behind_a_url`.

**Cost.** An address that drops packets takes 6 s in place of 3 s.
