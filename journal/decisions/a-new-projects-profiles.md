# What a new project is built with

2027-01-08 · testing and measuring · current

**The problem.** A review measured 8.4 CPU-seconds to rebuild Emberfall's rules after a handler's body had changed, and 48.6 after an event
had been added. And a new project's release build had neither link-time optimization nor mimalloc, which every published figure has.

## Rebuilds

The template's own application, with incremental builds, at a load average of 80 to 100 on 32 cores. In CPU-seconds, user and system:

| the project's own code | a handler's body changed (three edits) | an event added |
| --- | --- | --- |
| `opt-level = 1`, as before | 9.9, 6.7, 6.2 | 15.5 |
| **`opt-level = 0`** | 4.3, 3.8, 4.0 | 5.8 |

By the clock the three edits took 4.6, 3.0 and 4.7 s on that machine. For Emberfall's rules the review had 2.3 and 10.2 at level 0.

The first try was the usual recipe, `[profile.dev.package."*"] opt-level = 1`. That pattern also overrides the settings for macros and build
scripts, so `syn` and the generator of `protobuf` were optimized too. The first build took 1,528 CPU-seconds with its tests, and 1,379 without
them once only the project's package was named. Those two runs had different loads and do not settle it; the recipe was dropped because it
optimizes code that runs once. The price is that a second package in the project needs a line of its own.

## The allocator

| option | why not |
| --- | --- |
| A `#[global_allocator]` in the template's `main.rs`. | The guide has users replace that file, and they would lose it unseen. |
| Always, in the runtime. | A program can have only one, so any that sets its own would stop compiling. |
| **A feature of the runtime, which the template's manifest turns on.** | `--all-features` on Loom's own workspace meets the allocators of Emberfall and the simulator. So Clippy does not see the line. |

One test in `crates/cli/tests/new.rs` asks the built program for mimalloc's report, and another compares the release profile with the workspace's.
