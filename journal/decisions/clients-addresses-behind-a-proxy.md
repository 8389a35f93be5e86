# Clients' addresses behind a proxy

2027-01-10 · nodes and the cluster · current

## The problem
A node limits what each address may do before it has shown a token. Behind a load balancer that is one address for everybody, so a stranger with
1,024 idle connections kept all players out (K39). Most clusters run that way. With the real HAProxy and no setting, a stranger's 70 requests made
another visitor's 20 take 6.1 to 6.4 s at `--address-rate 20`. They now take 0.02 s.

[Evicting an address's idle connections](../bugs/dd14cff1-calls-that-stay-open.md) had been rejected: until a token comes, nothing but the proxy can tell its clients apart.

## The settings
`--proxies` names who is believed, and `--proxy-protocol` or `--proxy-header NAME` names how. Either without the other is refused.

| option | why not |
| --- | --- |
| Believe whichever of the preamble, `Forwarded` and `X-Forwarded-For` is there | A proxy writes one and passes the others on, so a client would write those. |
| One setting, whose value is `proxy-protocol` or a header's name | A misspelt `proxy-protocol` is a valid header's name. |
| Count hops from the end of the list | A client that reaches an inner proxy directly has one hop fewer, and writes the missing one. |
| Allow `0.0.0.0/0` | Every entry is then a proxy's, and the first, which the client wrote, wins. |
| Demand a preamble from the named ranges, as the protocol's specification advises | An orchestrator's probes and `loom` often come from those ranges, and send none. |

The last has a price. If a proxy passes TCP through and sends nothing, its clients can write a preamble themselves, and nothing fails. So a node warns when a player
comes from a proxy without an address. The opposite mistake, a preamble from an unnamed address, is logged too.

## The preamble
It is read in the connection's own task, before any limit by address and before TLS. From then on the connection is like a direct one. The node peeks,
parses and then takes exactly the preamble, so TLS needs no buffer before it. An unfinished one is peeked at again after pauses that double.

Connections that still await their preambles have no address. Counting them against the proxy's would bring the shared limit back in a storm of reconnections.
Putting them among the strangers would let them evict browsers that are about to send `auth`. They have a list of their own, in which the oldest make way.

`ppp` is the better known parser. By its source, it takes a version 1 line that is cut after the last space for malformed, and not for unfinished.
`proxy-header` has no dependencies, and a test gives it every prefix of seven preambles.

## The header
A proxy sends many clients' requests over one connection, so the address belongs to the request. The connection counts against the client of its latest request, which also covers a
WebSocket, and a stranger that makes the proxy keep idle connections. Four things did not follow from just changing the address:

- **Bytes are read before their sender is known.** They were charged as they came, which would have billed a stranger's unread body to the next player, sixteenfold.
  A head is now charged when it is whole. A connection whose buffers a stranger has grown is closed, and not passed on.
- **A connection that had once shown a token never made way again.** A stranger would have inherited that, so its request lists the connection anew.
- **An address that checks health got a queue of its own for handshakes, one at a time.** For a proxy that put all players' handshakes on one thread. Such proxies now have a queue as wide as the common one.
- **A refusal comes after the handshake.** Closing at once lets one stranger have the proxy dial as fast as it can ask. Keeping the connection open seemed the cure, but a request with an unread body closes it anyway.
  So a refusal waits for the address's rate, for up to 5 s, while its connection may be evicted. A stranger with N connections to the proxy can still cause N/5 handshakes a second. That is by reasoning, and was not measured.

No crate reads the list. `rfc7239` splits at every comma and semicolon, also within quotes. A proxy may quote the client's `Host` in its own entry, and
`host="a;for=192.0.2.1"` would then choose the address. A parser that begins at the start has the other fault: a client's open quote swallows the proxy's entry.
The node splits from the end and heeds quotes, in a dozen lines, and the standard library parses the addresses. `ipnet` has the ranges.

## What it costs
The CPU time of the client port's thread, in five alternating rounds, with the dev profile on a very busy machine. A client on loopback played the proxy.
A round has 500 connections, each with a full TLS handshake and one `GET /livez`, or 3,000 such requests on one connection, from 200 addresses.

| µs | no proxy | PROXY 1 | PROXY 2 | header |
| --- | --- | --- | --- | --- |
| a connection: median (range) | 1,119 (910 to 1,269) | 1,084 (938 to 1,248) | 952 (891 to 1,096) | 925 (882 to 1,036) |
| the client's wait for it, in the best round | 4,944 | 4,981 | 4,844 | 4,827 |
| a request on an open connection | 51.6 (51.2 to 52.0) | | | 58.6 (54.1 to 60.5) |

A preamble adds two system calls, which are lost in the noise of a handshake. The header adds about 7 µs to an HTTP request, which must find its address's account.
A WebSocket's messages take no new step.

## Tests
`testing/repro/checks/proxy_addresses.py` runs the two samples of `deploy/` in HAProxy 2.6, before a secure node. No other proxy was tried.
`shown_stranger_behind_a_proxy` used to give the stranger and the player one address and no proxy, which no node can tell apart. It now has the real proxy between them, in four modes.
