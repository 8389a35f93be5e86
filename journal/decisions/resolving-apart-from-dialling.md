# Resolving apart from dialling

2027-01-08 · networking · current

## The problem

A dial gave the look-up and all addresses together 1.5 s (5 s in the client), tried them in order, remembered none, and dropped the
error. With the first of two name servers down, a restarted node was still out after 60 s. With a dead first address, or one seed name
for all nodes, no node met another. Nothing was logged.

## Options

| option | verdict |
| --- | --- |
| Longer limits | Each dial would still wait 5 s, and a failover needs dials. Not built. |
| A DNS library in the process | It knows the records' lifetimes, but not the machine's other sources of names. Not built. |
| The system's resolver on threads of its own, a cache that serves stale answers, and a race | Chosen: `crates/net`. The restarted node is back after 2 s while look-ups take 5 s. |

Within the chosen design (reasoned, not measured):

- A dial waits 50 ms from the start of a look-up before it uses old addresses. With no wait, a node that had moved would be dialled at
  its old address first, and a refusal there would count as its death.
- The runtime's pool for blocking work was not used. An outage would fill it, and `status` is written there.
- The handshake is part of the race, so an address that leads to another node, or to a hung one, is passed. An address that has
  connected gets 1 s and not 250 ms. Two addresses may lead to one node, which would adopt both links and keep the one that the dialler drops.
- Only a refusal at the address that last worked counts as a node's death. A node that listens on one family refuses on the other.
- A cache that only dials fill is empty for a peer that has always dialled first. So each name is looked up when it is learnt, and the
  answers are saved for a restart. While a name does not resolve, the address that its owner called from is tried last.
- A seed's name that leads only to the node itself used to be dropped. A headless service's name does that at first, so it is kept.

## Tests

The four in `testing/system/tests/node/names.rs` failed with the previous release, and pass now. `crates/net/tests/dialling.rs` has the race's cases.

The TypeScript, Python and C# clients have the same cache and race. They can't all see when a connection has been taken, so their head start
doubles from 250 ms to 1 s. A browser resolves inside its WebSocket, so its first dial of a name gets 15 s. `testing/clients/names.py` tests all four.

## An attempt to break it

A model that wrote none of this read the resolver. Each look-up of over 50 ms put the address that had last worked first again, though the answer before had left it. So
with a slow name server, a client never followed a name whose old address still answered. A test in `dialling.rs` failed, and passes now. The other three clients lack that rule.
