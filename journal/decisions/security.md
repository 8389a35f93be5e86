# Security: one certificate for all nodes, and limits that follow the token

2027-01-01 · nodes and the cluster · replaced in part by [Tokens of login services, and keys that change](tokens-of-login-services.md)

**The problem.** Secure must be the default, so it must take one command to set up, and cost at most 15%.

## What we chose

- **One node certificate, under a fixed name.** One for each node would let a single node be revoked. But any node can
  already write any shard's log, and joining would need the authority's key at hand. The authority signs nothing else,
  so being signed by it means being a node. Clients have tokens, never certificates.
- **A socket keeps its subject and role.** Letting `auth` change them would hand the new caller the old one's replies
  and subscriptions.
- **Subjects may not begin with `/`,** since timers and follow-ups come from the sending context's path.
- **Expiry goes by the cluster's median clock,** so that one node with a wrong clock neither refuses everyone nor
  accepts old tokens.
- **Players have tight limits and servers loose ones.** A server's connection carries thousands of players.
- **Clients can't take the last 2,048 file descriptors,** or a crowd would stop the log from opening its next file.

## What it costs

The share of the nodes' CPU in `rustls` and its ciphers, by `perf record` over 6 s of `emberfall play --secure`:

| scenario | share |
| --- | --- |
| `trade.toml --rate-scale 0.2` | 1.1% |
| `peak.toml` | 4.1% |

That leaves out the extra copies. A token is checked once for each WebSocket. We also tried to compare rates directly,
but with a load average of 55 to 110 like runs took from 35 to 70 µs an event, secure or not, and some fell behind.
**The loss of peak rate is not measured.**

## What we got wrong

- **An access rule that panicked killed the node.** Rules run at the gateway, outside the engine's `catch_unwind`, so a
  player could have stopped one node after another. Found by reading; it is now `forbidden`, with a trial. A rule that
  never *returns* is still not caught by the watchdog.
- **The watchdog told its own lanes of a suspect.** A handler that is only slow, and has to be run again for an answer
  from another shard, would have been put off each time. Only other nodes are told now.
- **Suspicion came after 250 to 375 ms,** and an election can come after 400. It now comes after 150 to 275 ms.
- `rcgen` makes P-384 keys by default, which we had not expected. We ask for P-256.

## Fuzzing

Each of the eleven targets ran for 90 s under libFuzzer: 0.7 to 5.1 million inputs each, but only 2,065 for the data
folder. None found anything. `packet` only decodes: what a lane does with a well-formed lie from a node that holds the
cluster's key is not tested.
