# Four clients, one suite

2027-01-01 · authors and clients · current

**The problem.** No game engine could talk to Loom, and tools had only Rust or JavaScript. A client is not a thin thing here: order, retries,
windows, giving up, leaving a silent node and resuming are all its work, and a mistake in one of them loses or doubles an event. Two clients
already had two sets of tests. Four sets would drift apart.

## One core, or four ports

| option | for | against |
| --- | --- | --- |
| Bind the Rust client | One implementation. | A native library for every platform that a game ships on, and a wheel for each. It brings tokio's threads into the engine. |
| A thin client over HTTP | A page of code. | One event in flight, and neither outputs nor mirrors. |
| **A port for each language** | It is only source, which a studio can read and step through. | The rules are written four times. |

The suite is the answer to that objection. Both ports speak JSON. The binary encoding would need MessagePack, which .NET Standard lacks too. Neither
dials a node's lanes, which the Rust client does above 4,000 calls a second for one lane.

## The suite

| option | against |
| --- | --- |
| Each client's tests read shared scripts | Four interpreters and four scripted nodes, which can drift as well. |
| Test each client's rules without I/O, on a virtual clock | It fixes their inner structure, and misses sockets, timers and threads, where ports differ most. |
| **One runner plays the nodes over real sockets, and drives a small program for each client** | Real time. |

Scripts assert order and lower bounds on waits. Their only upper bounds are the protocol's 10 s, and deadlines of a second. Unless a script is about silence, the
allowed silence is a minute, so a busy machine does not look like a dead node. Scripts name connections and not nodes, since clients choose a node at random.

Every script for calls and subscriptions passed at its first run, which proves little. So 14 faults were planted in the Python client, one at a time: giving up a call that
has another copy, an `ack` that passes an open call, a pause that a new connection ends, and so on. The scripts caught 13. They missed a client that
believes an error from a connection that it has left, and a script now has that. While this was written, the Rust client gained a rule (a call in doubt goes first),
and it was noticed only by reading the history. A new rule belongs in these scripts, where it fails every client that lacks it.

The mirror transcripts were written from the protocol alone, and then met the Rust and TypeScript clients. They found one fault, in both: after its token's subject had
changed, a client resumed from the other subject's copy, and so could keep what was private to that one. Two transcripts bind only the ports, since the protocol does
not ask for them: following `via` on an update, and starting afresh after an update that does not fit.

## C#: the game's thread

| option | against |
| --- | --- |
| Run on the thread pool, and post callbacks to a `SynchronizationContext` | A mirror could change in the middle of a frame, or else every read needs a lock. A plain server has no such context. |
| A thread of its own, with a queue of callbacks | The same state would exist twice, on each side of the queue. |
| **All state on the game's thread, advanced by `Poll`** | Retries and pings wait for a frame. |

Only sockets and parsing are elsewhere. A game that stalls misses its beats, so it does not blame the node, and on its return it holds calls until it has a fresh
token. There is no JSON library in .NET Standard 2.0, and Unity's and Godot's differ and use reflection. So the client has a small one, and `loom generate` writes
each type's reader and writer. All 117 types that the assembly used were among those that `netstandard.dll` 2.0 forwards.

At first `Poll` brought every mirror up to date and then ran all callbacks. On real nodes a reply and its update came in one frame, so code that awaited the call saw the new view
before the listeners had, which is before the game had made objects for it. Now replies are delivered first, and each mirror changes just before its own listeners run. A script has that case.

**A wrong guess about TLS.** The first version took the cluster's `ca.pem`, like the other clients, and checked the chain with `X509Chain`. Against a real node it failed:
Mono can't decode an elliptic-curve key there, and has no `ECDsa`. The choices were to verify the signature with code of our own, to change every cluster's keys to RSA,
or to pin the nodes' certificate. All nodes share one that never expires, so it is pinned, and no cryptography is ours. The price is that `keys --renew` needs a new pin. Public
certificates take Mono's native path: with the authority in the system's store, a host name was accepted, and an IP address was not.

## Mirrors

An update makes a new view that shares what is unchanged. Changing the view in place would be cheaper, but a listener needs the old value, and an update that does not
fit must leave no trace. I guessed that the copy would be the cost. It was the search for differences, which looked at every member of a map. Now an update notes the keys
that it touches.

| one member changes, with a listener on `players`, `*` | at first | now |
| --- | --- | --- |
| C#, 100 players: the median `Poll` | 0.11 ms | 0.14 ms |
| C#, 10,000 players | 3.9 ms | 1.1 ms, and 287 KB of garbage |
| Python, 10,000 players: CPU time | 6.4 ms | 0.3 ms |

A call costs about 40 µs of CPU time in either client, with 200 in flight, and in C# 2.3 KB of garbage on the game's thread. An idle `Poll` takes 1 to 2 µs and allocates nothing.
These are single runs against a stand-in for a node, on a busy machine, with Mono 6.8 and Python 3.11.

## Bindings

One command reads the schema into one model, and has a writer for each language, so no user needs Node for Python's types. It replaces the TypeScript client's own generator. TypeScript needs only types. Python gets
`TypedDict`s over plain JSON and not dataclasses, so that typed and untyped code mix and a mirror needs no conversion; a tuple loses its places' types by that. C# gets a class for
each variant of an enum, and `Unrecognized` for one that a later build adds, since a shipped game outlives the schema that it was built with. The test is an application of
awkward types: what serde writes must satisfy `tsc` and `mypy`, and come back unchanged through the C# types.
