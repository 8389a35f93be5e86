# Hash tables with a secret

2027-01-01 · nodes and the cluster · current

## The problem
So that a seed reproduces a simulated run, every hash table used `foldhash` with a fixed seed, in production too. Clients choose paths, client names and
the keys of cells, so they could have made thousands collide, and each lookup walk them all. This was found by reading; no collision was made.

## The options
| option | for | against |
| --- | --- | --- |
| `foldhash` with a random seed | costs nothing | it claims only minimal resistance, and none against someone who watches a process for long |
| SipHash for everything | the standard library's choice | most tables are keyed by numbers that a node chose |
| **SipHash-1-3 for strings, and seeded `foldhash` to mix numbers** | names get the strong hash | the cost below |

Only the last was measured, with `cargo bench -p emberfall --bench events` on a busy machine. Times there varied twofold, so these are the best rounds of
twelve runs in turn (four for `travel`), and instructions were counted with `cachegrind`, the set-up included.

| event | before, µs | after, µs | instructions |
| --- | --- | --- | --- |
| `walk` | 1.91 | 1.90 | +5.0% |
| `trade` | 4.37 | 4.71 | +5.8% |
| `travel` | 19.3 | 20.6 | +9.0% |

That is the engine alone. Gateways and followers hash names too, and their cost was not measured.

## Where the secret lives
It belongs to the process, and a node sets it as it starts. Handing a seed to each table would have let simulated nodes differ, but would have reached
every constructor in six crates. The simulator sets none, so its threads share no changing state, and a seed means the same on any of them.

## Hashes that have no secret
- **A client's `voice`** names a lock that keeps its outputs in order, and is sent between shards, so all must compute the same. It used `foldhash`,
  which is not even the same between its versions or between machines. It is now SipHash-2-4 with a public key. Matching another client's would
  only make their events wait for each other.
- **The tags in a leaf of cells** only spare comparisons within 2 KiB.
- **`stable_hash`** makes ids that are stored. In a retry record's key the whole name follows it, and the keys are sorted, not hashed.
