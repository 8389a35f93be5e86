# CI runs its steps side by side

2027-01-08 · testing and measuring · current

**The problem.** `.ci/run` took 33 minutes on 32 cores, and its last step, which held the only tests of the real log under loss of power,
could not fail. A review timed each part. Three test programs ran for 12 minutes with about 30 cores idle, since `cargo test` runs one
program at a time. Eight builds each waited for their own slowest crate, and `runtime/tests/api` took a third of the tests' compiling.

All times below are from a machine with a load average of 30 to 350, so they are high.

## Running test programs side by side

| option | verdict |
| --- | --- |
| `cargo nextest` | CI would no longer run the README's command, and doctests need a second one. A process for each test would also end the sharing of one cluster by the conformance tests. Not built. |
| A Cargo runner that queues each program and returns at once. | `cargo test` would report a success that means nothing. Not built. |
| **Many calls of the README's command, with filters.** | Each step is a plain command with a plain log. One call skips exactly the names that the others are given. |

Filters can lose tests unseen: they match across programs, and `rustdoc` splits them at spaces. So each step's summaries are compared with
what each program lists, and no doctest may be filtered out. The names take 85 KB, which is near the limit for one argument, so each
step's command is a file.

## Steps that judge time

They wait until all sharing has ended, and then get cores of their own. Their files are in memory, since a disk can't be shared out; the
storage's own tests stay on the disk. Network namespaces were planned and proved needless: `loom-local` already claims ports across processes.

The guards now run on the programs of the tests' build. In 70 s `disk_power_five` made 19 cuts and went through 447 log files there, where it needs 27.
The audit advised tolerating a guard that "could not run". But the soak reports payments that never arrive as a failed set-up, so that
fails CI too, and nothing is tried twice.

## What each change saves

| change | saves |
| --- | --- |
| `tests/api` at `opt-level = 0` | 1,074 CPU-seconds (the review's measurement) |
| One build for the tests, the programs and the guards' applications | about 34 CPU-minutes (the review's estimate) |
| `default-members` | 12 of 14 link-time optimizations in `cargo build --release`, of up to 8 CPU-minutes each |
| The reproductions' applications in the workspace, with `test = false` | Nothing, but it costs only Clippy's time. `rustfmt` broke one by dropping a comma that its macro needed. |

## The simulator fills the cores that the timed steps leave

After the redesigns a run took 840 s, and 906 s with more to compile. The first guess was the one long simulation, `files_level_off_…`, at 574 s.
That was wrong: it ended 70 s before the run did. The run had three phases, and each waited for the last step of the one before.

| phase | took | core-seconds used, of those that there were |
| --- | --- | --- |
| compiling | 195 s | 4,700 of 6,200 |
| tests that compute | 340 s | 9,800 of 10,900; the seeds take 4,700, and the planted bugs 1,300 |
| steps that judge time | 305 s | 2,100 of 9,800, with 7,800 reserved |

| option | verdict |
| --- | --- |
| Run the seeds at idle priority on the timed steps' own cores. | It would save about 150 s, but those steps would no longer have their cores to themselves. Not built. |
| Make the seeds cheaper. | Their profile is flat: no function has 6%. |
| **Let the simulator go on in the background, on the cores that no timed step has.** | The scheduler moves its threads whenever a core is taken or given back. That can use the 3,000 core-seconds that lay idle at the ends of the last two phases and between reservations. |
| **Hunt all planted bugs at once, in rounds that start with one seed.** | Each bug used to cost at least 32 seeds, though 23 of 27 fall to the first six. The hunt took 157 CPU-seconds, where its step had taken 1,322 on a busier machine. The seeds, their order and their bound are the same. |
| **Compare an audit's two maps in one pass.** | It looked each page up four times, and compared it twice. The long simulation, which would otherwise end the run, took 294 CPU-seconds in place of 344, side by side. |

The sum of these is estimated at about 700 s. No whole run had been timed when this was written.

## Applications are compiled without optimization

An edit of the engine compiles every application again, and the tests' applications cost more than Loom. These are the compiler's CPU-seconds without debug information, on a machine with a load of 30 to 70.

| unit | level 1 | level 0 |
| --- | --- | --- |
| the simulator's scripts, now a package of their own | 571 (an earlier measurement) | 106 |
| `testing/apps` | 284 | 67 |
| from an edit of the engine to a finished script: the engine, the lane, the node, the runtime, the game, those two and the simulator | 1,472 | 790 |

The last row adds up the units of one build each, with little incremental state. The engine (206) and the simulator (175) are now the largest parts.

Level 0 for `testing/apps` costs the seeds some time. Four samples took 11.1, 9.5, 7.7 and 20.8 CPU-seconds before, and 10.8, 9.4, 8.7 and 25.6 after, one run each. The later build also counts cases.
So CI gains little by it, though on its longest chain, and each edit gains 217 s. The 195 tests of real nodes that were run pass with it.

The reproductions' applications were tried at level 0 on a Loom at level 1, four clusters at a time on four cores, which is about twice CI's load. The 51 programs compiled in about 540 CPU-seconds, and 362 of 364 checks passed.

That missed one. `disk_copy_is_not_flushed` needs 1,500 writes of 100 KB within 15 s, and `disk_store` makes those bytes up one at a time. At level 0 the check passed one whole run of CI, failed in its set-up in the next, and failed again by itself.
With only the application optimized, it passed on the same cores. So `disk_store` is optimized again, as is `backup_world`, which makes up its bytes in the same way. The check is unchanged.

| check | why it failed | what was done |
| --- | --- | --- |
| `features_restore_in_place` | Its handlers spin through a million rounds each. | CI still optimizes the five applications that compute. |
| `raft_checkpoint_room` | The harness counted a `window` message as a reply, and found 20,001 replies to 20,000 calls. | It leaves those out. |

The wrong guess was that the fixed sleeps would fail first. About 140 stand in these checks' own bodies with no poll after them, and none lost its race in that run. One run shows no rate, and they are unchanged.

## One queue for the reproductions

Five steps each got every fifth check, so the run ended with the slowest fifth. The checks took 3,300 s in all, with a median of 7 s and a longest of 46 s.

| option | verdict |
| --- | --- |
| Five runners that claim checks from a shared folder. | It needs a second queue beside the scheduler, and an audit that each check ran once. Not built. |
| A step for each check, on two cores of its own. | A cluster could no longer burst to six cores, which changes each check's timing. Not built. |
| **A step for each check, in crowds of three on six cores.** | The load is as before. Each check gets its own log, recorded time and `--repeat`. They start once no longer step is waiting, and so fill the end of the run. |

The runner now imports only the module of a check that is named alone, since all modules take most of a second.

`npm test` built the TypeScript client's `dist` again while others read it, so `typescript`, `clients` and all reproductions formed a chain. That build is now a `pretest`, which CI leaves out.

No whole run had been timed with these changes when this was written.

## Seeds must show that they reach their case

Ten tests of seeds asserted only that nothing failed. Each run now counts its faults, its events by name and outcome, and a few rarer things, and each test demands a floor.
The first count showed the need: one of the two seeds of `a_viewer_that_is_turned_away_…` no longer turned any viewer away. About one seed of that kind in twenty does, so a floor on fixed seeds would fail by chance. That test plays on until one has.

## What did not help

- **Optimizing the simulator more.** Twelve seeds took 15.5 CPU-seconds at level 1 and 13.5 at level 2. That does not pay for the compiler's time.
- **Making `files_level_off_while_players_come_and_go` cheaper.** It took 586 s on one thread. About 45% is the audit of each checkpoint, and to
  skip that would weaken the test. It starts right after the build, on a core of its own, and is the longest chain in CI.

## The simulator has become slower

Seeds 0 to 39, both built with the dev profile and run at the same time:

| commit | CPU-seconds | simulated | packets | times real time |
| --- | --- | --- | --- | --- |
| ded1f94 | 15.2 | 422 s | 935,000 | 28 |
| efc0df5e | 57.4 | 456 s | 1,328,000 | 8 |

So a simulated second costs 3.5 times as much. ded1f94 once measured 83, in a release build, and the rest of the
gap to that is probably the busy machine. There is no one cause. There are 1.3 times as many packets in a simulated second, and `Replica::poll` has kept its share of
about a fifth, so it too costs three times as much. The page stores' work, with the audit of checkpoints, is now about 15%. Instructions could
not be counted: the machine has no counters, and the simulator ends at once under Valgrind.

## `cargo xtask check`

It ran all quick programs, which was over 14 CPU-minutes before any compiling. Now it runs Clippy beside the tests' build, the tests of the
packages that differ from `main`, all but the slowest 38 scripts, and 20 seeds. After one line was added to `Engine::work` it took 8.1 CPU-minutes,
at a load of 95. Four cores have 8 in two minutes, so the margin is only what an idle machine gives.
