# Crates by who runs the code

2027-01-10 · testing and measuring · current

## The problem
The hot path, the balancer and the links between nodes are all to be rewritten, and they lay in three crates. Within one crate anything may use any
`pub(crate)` item, so nothing told which part a change could break. The split had to be moves only, since four prototypes have to be carried across it.

## The result
Lines are those of `src/`, with unit tests.

| was | lines | is | lines |
| --- | --- | --- | --- |
| `lane` | 19,500 | `gateway`, with `network/` and `timing/` | 10,900 |
| | | `lane` | 8,800 |
| `replica` | 15,500 | `store`, with the `Disk` trait, side jobs and renewals | 5,000 |
| | | `replica` | 10,500 |
| `engine` | 43,800 | `layout`: keys, limits, messages and the small values in them | 3,000 |
| | | `builds` | 1,500 |
| | | `views` | 3,300 |
| | | `engine` | 35,400 |
| | | `rescue` | 800 |

An item became `pub` only when the compiler refused a use of it. Short functions on the way of a call got `#[inline]`, chosen by reading.
Neither speed nor the time of a build was measured. The simulator's scripts and the moved unit tests end as before.
Across the split of the store and the engine (283f82d7 and c8e732df), seeds 0 to 23 gave the same counts, with 847,368 packets, and seeds 3 and 11 the same traces,
byte for byte. The split of the gateway was not compared in that way.

## Choices

| question | chosen | the other way |
| --- | --- | --- |
| What the gateway sees of the driver | The supertrait `Transport`: packets and clients | Moving all of `driver.rs` would have put operators, tasks and gauges beneath the gateway. |
| Where `builds` goes | A crate of its own | In `layout` it would have put the comparison of schemas beneath every message. |
| The engine's imports | It keeps `crate::message` and the like, as aliases | Rewriting them touches most of its files, and every prototype. With aliases, the engine's prototype of 4,700 lines had six conflicts. |
| Comments on newly public items | `missing_docs` is expected in `store`, `builds`, six modules of `layout` and two of `gateway` | About 370 items lack one, most of them fields of messages. The price is that the lint no longer guards the items there that were public before. |

## What did not cut cleanly
- **`views` lies beneath the engine, and not beside it,** though only gateways run it in a node. `Application` returns its `Views`, and `Standalone` assembles views for
  applications' tests. So an edit of it still compiles the engine again.
- **`rescue` reads the engine's tables through the hidden module `stored`:** the map, intents, decisions and floors. Those types also hold their logic, so moving
  them to `layout` is a redesign. It belongs with versioned records. No part of `backup/` moved, since nodes run the export.
- **Detours and relays stay in `lane`,** since they are methods of `Lane`.
- **Control's messages lie in `gateway`,** since `Envelope` names them.

## Wrong guesses
- Five crates were planned. `views` needs `Builds`, which made six.
- `layout` was thought to be two files and their folder. The messages brought eight small modules with them, and three `impl` blocks from `background/`.

## The prototypes
These designs were measured on 7a0581c4, with a fourth, for the engine, which [has been built](calls-that-go-straight.md). Each patch here applies by itself to c8e732df, with `git apply`. They are experiments with switches, and not finished work.

| patch | is about | changed beyond conflicts and visibility |
| --- | --- | --- |
| [`spare-lanes-prototype.patch`](../patches/spare-lanes-prototype.patch) | spare lanes, and the first form of [scattering](scattered-failover.md), which shares their code | `slack.rs` lies in `gateway`, and a slot's turn goes to `first_members` |
| [`players-prototype.patch`](../patches/players-prototype.patch) | mirrors, outputs and sockets for many players | `expect_deliveries` belongs to `Transport` |

With each, Clippy type-checks all libraries of the workspace, and warns only of four places in the engine's. Nothing was built, run or measured, and programs, benchmarks and most tests were
not checked. The last two conflict in `lane/src/{cadence,lib}.rs`.

The prototypes know nothing of the fixes since 7a0581c4. Where one has its own short way through the engine, hold that against those fixes first.
