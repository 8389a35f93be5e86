# Splitting the engine into parts

2027-01-01 · events · current

## The problem

A review counted 168 methods of `Engine` in 23 files, 18 of which formed one cycle of calls. Any method could touch any field. A job had
29 fields and 7 flags, and which combinations were possible was written nowhere. One enum of 21 variants served three directions of
traffic, so each receiver dropped the impossible ones in silence. The next changes replace the intake and the data path, and nobody
could have said what else they would touch.

## Opening the cycle

Nearly all of the cycle had one cause. A part that lifted a lock, a barrier or a freeze woke the jobs that waited for it, and waking
belongs to the code that runs jobs, which in turn calls every part.

| option | why, or why not |
| --- | --- |
| Each part returns a list of actions, as `cluster/membership` does | That suits gossip. Here most actions are writes to pages that the same run reads next, so they can't be put off. |
| Each part gets a trait object to call back through | It hides the cycle and keeps it. |
| Parts share a small `Core`, and note there which blockers have gone | Chosen. The executor wakes the jobs at the end of the step. |

We built only the last. `Core` has the shard's state, the time, the outbox and that list. `Engine` is now one `impl` in one file, and
`cargo xtask cycles` keeps the modules in order.

## A job's states

A job is `New`, `Waiting`, `Ready` or `Running`, and only the table changes that. What belongs to one attempt is an `Option<Attempt>`, so it
can't outlive the attempt. What a job has learnt across attempts is its `History`.

A job is taken out of the table while it runs. Dropping it there would leave its claims behind, and nothing would show that until some other
event waited for ever. So the table counts the jobs that are out, and asserts at the end of each step that there are none.

## What it found

The simulator's scripts and seeds passed unchanged in the first run after the split, apart from the names in their filters. One unit test
tripped a new assertion. It played a coordinator and resolved intents with a stamp of zero, which no coordinator can send. It now sends a
possible one.

## What it costs

These are for the whole preparation: this split, the gateway's type, the assertions, overflow checks and the account of time. Old and new ran alternately
on a machine that did nothing else, with `emberfall play scenarios/trade.toml --server-cpus 0-7 --load-cpus 8-15 --seconds 30 --rate-scale 0.33`.

| commit | µs an event | worst p99, ms |
| --- | --- | --- |
| 804290b, before | 31.7, 32.2, 32.0, 32.6 | 37.9, 22.0, 18.2, 18.7 |
| d465a39, after | 33.6, 33.2, 34.3, 33.4 | 41.5, 30.0, 39.4, 31.5 |
| a4603a2, which has overflow checks but no split and no account | 34.4, 32.9, 32.1 | 48.6, 24.8, 18.7 |
| after, with slow calls sharing their explanations | 33.7, 33.7, 33.3 | 28.4, 28.9, 25.1 |

So the CPU rose by 4.4% at first. The p99 probably rose too, though the ranges overlap; the nodes use 6.5 of their 8 cores at this rate.

## What is left

- The routes are still an `Rc<RefCell<_>>` that a lane shares with its engines, beside the messages.
- `State` keeps public fields, and its `impl` spans the files of `state/`. It goes with the page store, which is about to be replaced.
- `Executor` is one type over four files, since it is one flow: runs, waiting, attempts and finishing.
