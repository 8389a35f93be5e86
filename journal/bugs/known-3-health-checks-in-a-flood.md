# known-3: handshakes from many addresses made health checks fail

2027-01-08 · access · current

## How it showed
`known_many_addresses` begins 12,000 TLS handshakes a second from a thousand addresses. Each health check from another address timed out, so an orchestrator would have restarted a sound node.

## Cause
All handshakes began as they came. Each step of the check's own handshake waited behind all others' signatures.

## Fix
Handshakes take turns, one for each thread, and none is begun for a client that has hung up or has waited for 4 s. The first 64 addresses to ask for a health check, or to make an operator's call, each get a queue of their own.
A separate port for the checks was not built, since it would help only those who set it. An address whose first check comes in a flood still waits with the flood.

## Test
A unit test in `http/handshakes.rs`, and the reproduction. There the node shared three or four cores with the four senders. Before, 3 of 3 checks failed. With the fix, seven runs had no failure in 35 to 50 checks, of which the slowest took 0.05 to 1.02 s.
In an eighth run 6 of 36 checks failed, each within 1.2 s. That did not recur, and its cause is not known. By reading, connections that must make way may close more slowly than new ones come, and so use up the limit on files.
All those runs had a fault that the unit test then found: a turn could be given to a client that had not spoken yet, whose handshake then ran out of turn.
