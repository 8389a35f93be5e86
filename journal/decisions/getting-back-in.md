# Getting back in

2027-01-08 · clients · current

This replaces the rule for a single address in [Order and failover in the clients](client-order-and-failover.md).

## The problem
A game's players reach one load balancer, from devices that sleep and change networks. The clients were built for a list of nodes that can all be reached.
The scripts in `testing/clients/scripts/balancers.txt` were run against the earlier clients, and 33 of their 40 runs failed:

| what happens | before |
| --- | --- |
| The balancer closes a connection, after eight hints that lead nowhere | 7.0 s in TypeScript, 7.9 s in Python |
| The connection falls silent instead, with 4 s of allowed silence | over 10 s in three clients |
| A dial is lost in a tunnel of one second | 4.3 s after its end, in all four |
| A fourth change of network in a row | 5.5 to 6.0 s, in all four |
| The node behind the balancer is cut off, and gives only retryable errors | never left |
| A call after a sleep longer than the retry window (`sleep.py`) | `expired` |

The least that a return can cost is one handshake, and the time to notice.

## Given addresses and hints
- **Chosen: each kind has its own schedule of dials.** A dial of a given address puts hints off by 0.2 s, and a hint puts nothing off.
- **Ranking by "has worked"** was the first idea, and was not built. Hints that worked in the office all fail on the train.
- **A given address may have several connections.** The earlier clients closed a sole address's silent connection before they dialled, and lost that rule at the first hint.
  Now a given address is dialled again beside a connection that is silent or under suspicion, or a dial that has hung for 1.5 s. The special case is gone. Two connections that answer pings are the limit, so an outage of the cluster causes no stream of dials.
- **A mirror's first retryable error** put its node under suspicion in two clients, and would now have cost a handshake even behind a balancer. There it takes a second error. A first mend asked for two errors everywhere, which an older script caught.
- **Shortening the longest wait between dials** from 2 to 1.5 s was tried, and broke the TypeScript test that bounds a storm (7 connections for 6). It was taken back. The pause after refused dials did go from 2 to 1.5 s.

## Changes of network, and large messages
Three early silences in a row earn a grace of 8 s, since a large message on a slow link looks the same. A connection has now *settled* once it has lasted the allowed silence and is owed no reply, and its silence then earns no grace and shows no strain.
A connection with subscriptions or mirrors never settles, since a large value may still be on its way. That case stays in the known issues.

## A second node after 300 ms
A beat is now a tenth of the allowed silence. With a reply owed, the client pings after one quiet beat and calls the node silent two beats later. The old connection stays until another answers, as before. Three things bound the cost:

- Twice the link's slowest recent round trip is added, so a link of 300 ms is never left early.
- A client is hasty once in 10 s, and not while its network seems strained. A node that stalls again and again so costs each client one more handshake in 10 s.
- A busy node answers pings.

Behind one address on loopback, the repeated call came 0.22 to 0.41 s after the silence began, in five runs of each client.

Sending on both connections at once was not built: a client sends new events on one connection at a time. A message that takes 0.3 to 1 s to cross a link with a short round trip is now sent twice.

## Sleep
No portable clock counts sleep. When the wall clock gains 2 s on the steady one, a client closes all its connections, and it dates no call without one. A ping would not do, since a `hello` from before the sleep may still wait in the socket.
The Rust client had noticed the drift, but went on dating calls. A wall clock that is set forward now costs one handshake.

## Addresses
A client uses TLS with every node or with none. A URL whose scheme disagrees is an error when given, and is ignored in `via`. So no hint can send a token in the clear.
