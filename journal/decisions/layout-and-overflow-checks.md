# The folders, a quick check, and overflow checks

2027-01-01 · testing and measuring · current

**The problem.** Five of the 19 crates in `crates/` were only for tests. Tests on real processes were in four places, and
the protocol's conformance tests were in the game's crate. The only check took ten minutes. Release builds let numbers wrap,
while every test ran with overflow checks, so the tested program was not the one that shipped.

## Folders

`crates/` now holds only what ships, and the rest is under `testing/`. All 581 test functions kept their names through the move.

- **One crate of system tests, with five test programs.** One program would link faster, but Cargo runs a program's tests side by
  side, and programs one after another. Some of these tests hold real nodes to promises about waiting, so each group
  stayed the program that it was.
- **The system tests build their own Emberfall node.** Cargo gives tests only the binaries of their own package. The other ways were
  to call Cargo from a test, or to look for a binary that may be stale. The price is a three-line `main` and one more link.
- **`.ci/run` stayed a shell script.** It is a list of commands. As `cargo xtask ci` it would be the same list in
  Rust, behind a script that installs packages, and a reader would have to open both.

`cargo xtask check` starts no real nodes. Warm, it took 33 s on 24 cores that other work shared, and 2 min 39 s of processor time. A run
that first had to compile most of the workspace took 129 s.

## Cycles between modules

The compiler allows them, so `cargo xtask cycles` parses the sources and follows each name through imports and re-exports.
It compares siblings at every depth. A module and its submodules count as one unit, or no type could have its
parts in files of their own. It can't see method calls, so a type whose `impl` is spread over many files still passes.

Reading by eye had found cycles in five crates. The program found them in four more (`runtime`, `client`, `protocol` and `keys`). Most came from a
small type or constant that lived with its first user. One is real: a context's trait names `Undelivered`, which names `Address`, which
names the trait. Those two became submodules of `context`.

## Overflow checks

They are on for the whole build, and in the manifest that `loom new` writes, since an application's profile decides for Loom too. A
handler that overflows now fails its event in release builds, as it did in tests. The one exception is `redb`, which the tests
already built without them.

Instructions for one call of the `events` bench at 7706fae, counted by cachegrind over 208,896 calls, with thin LTO. They include the
bench's own encoding of arguments, and leave out sockets, Raft and disks. Time was not measured, because the machine was busy.

| event | without | with | more |
| --- | --- | --- | --- |
| `walk` | 26,762 | 27,280 | 1.9% |
| `trade` | 58,835 | 60,190 | 2.3% |
| `say` | 28,012 | 28,692 | 2.4% |
| `look` | 25,005 | 25,427 | 1.7% |
| `inspect` | 101,171 | 101,891 | 0.7% |
| `travel` | 313,737 | 319,027 | 1.7% |

A check turns a wrong number into a stopped node, so no number from outside may reach one. Clippy's `arithmetic_side_effects` listed
864 lines. Most add to a `Moment`, which saturates, or count what is in memory. We read the list for numbers from outside, and
`node::extremes` in the system tests sends real nodes the ends of each range.

We expected to find the trouble in `seq`, `from` and timers. There was none, since the tests had always run with the checks. What was found came from operators:

- **A forged backup** could bring a count of outputs of 2^64 - 1, and the next output stopped the node. An import now rejects the kinds of cell that no backup
  has, and a tally of dead letters that no cluster could have reached. The first version of its test passed before the fix, because its
  arguments were malformed and were rejected for that.
- **`--retry-window`** took any 64-bit number of seconds, and the engine adds to it. It now takes 32 bits.
