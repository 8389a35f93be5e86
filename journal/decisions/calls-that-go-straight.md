# Most calls go straight

The engine spent most of an event on what surrounds the handler: a job for each call, checks that nearly always pass, the retry record, Serde, and looking things up twice. A prototype on 7a0581c4 halved that with a second, short way beside the old one. This is its finished form, with one way to run a handler, keep a record and commit.

## The design
- **A call goes straight if a short condition holds.** It then has no job of its own and no turn in a queue. Any other call gets a job and the full checks, and then takes the same `Runner::run`, the same record and the same commit. `clauses.rs` names the condition's 19 parts, among them those that the fixes since 7a0581c4 called for.
- **A debug build runs the full checks behind every yes.** The simulator is such a build. A script asserts that calls do go straight there, and `loom_straight_calls` counts them on a node.
- **A unit test leaves each clause out in turn,** and must see a wrong outcome without the help of that assertion. These faults are not planted in the simulator.
- **A client's retry record is read once,** into a `Survey`, which the check and the append share.
- **Common values have plain code,** which the macros generate beside Serde's. It declines whatever it does not know, and Serde takes over. The fuzz target `plain_value` holds the two to the same bytes. It found at once that strings of 256 bytes or more were declined.
- **A context that changes owner on one shard hands over its leaves.** They are encoded once, for the log.

From the prototype we dropped the fetching for later calls while one runs, the counter's deltas, the joining of batches and a separate entry point in `Application`. Each was more code than its gain. We kept the spare job, which calls that cannot go straight still use.

## What each step gained
These are instructions for an event under Callgrind, in one codegen unit without LTO, before (e482a883) and after. The steps depend on each other and were built together, so each one's gain is read from its stages. The benchmark's digest of all writes and responses stayed the same for eleven loads.

| step | stage | `trade` | `walk` |
| --- | --- | --- | --- |
| 1. intake by runs | intake | 801 → 294 | 792 → 294 |
| 2. plans and guesses | finding and prefetching | 3,378 → 2,047 | 928 → 434 |
| | digest | 1,255 → 739 | 710 → 271 |
| 3. the survey | retry record and account | 3,695 → 1,530 | 3,282 → 1,460 |
| 4. the straight loop | job, checks and run | 3,610 → 1,053 | 3,608 → 1,050 |
| | probe, meter and heat | 490 → 242 | 502 → 248 |
| 5. plain code | arguments | 1,166 → 630 | 395 → 128 |
| 5 and 6 | values, maps and rings | 5,957 → 3,096 | 742 → 412 |
| 6. light scopes, writes encoded once | calls to children | 1,302 → 903 | |
| | output | 2,029 → 916 | |
| | commit | 1,914 → 1,263 | 693 → 444 |

Handing leaves over took the change of owner in `travel` from 46,400 to 25,900. Sending rejections straight, and trimming the way through `home`, took them from 11,800 to 8,100 and from 10,300 to 8,600. Keeping 16 heads in a client's page rather than 32, with a quicker survey, took 64 open calls from 11,500 to 7,700.

| load | before | after | aim |
| --- | --- | --- | --- |
| `trade` | 27,900 | 13,800 | 10,500 |
| `walk` | 12,800 | 5,200 | 4,000 |
| `mix` | 24,900 | 11,700 | 9,500 |
| `travel` | 114,000 | 68,000 | 60,000 |
| `inspect` | 72,000 | 33,800 | |
| a plain small event | 12,700 | 5,300 | |
| as a query | 9,600 | 3,700 | each of these at most 2,000 more |
| from a player | 14,300 | 6,300 | |
| with an access rule | 15,500 | 6,800 | |
| with a `guard` | 14,600 | 6,400 | |
| with a `home` | 16,300 | 8,600 | |
| rejected | 17,700 | 8,100 | |
| in JSON | 14,400 | 7,300 | |
| with nested arguments | 15,100 | 7,600 | |
| with 64 open calls of each client | 21,900 | 7,700 | |
| with a timer, and its run | 30,600 | 23,100 | |
| with a follow-up, and its run | 65,600 | 53,700 | |

So an event takes half the instructions that it did. The engine has not been timed by itself on a quiet machine. The aims for the game's loads were missed, and those for width were met only by queries, players, rules and guards.

CI holds four loads to bounds with 5% of room. It builds them in 16 codegen units with no LTO at all, where less is inlined, so its counts are higher: 17,400 for `trade`, 6,550 for `walk`, 17,300 for `mix` and 87,200 for `travel`.

## The two failures of the prototype
- **The script `no_wait_passes_10_s_when_a_busy_node_is_killed`** fails without it too. Unchanged code waits 10.1 s in one seed of 240 (bug K75 of 6e0c0c2c), and the script plays 48. So any change that shifts the draws fails it about one time in five. The same 10,100 ms has appeared after a change that did not touch the engine.
- **The check of moves** limits a pause to 300 ms at p99, which an overloaded machine breaks. 7a0581c4 itself broke it in two of three full-size runs, and the prototypes in none of three.

## What is left
- Joined cells still lie in leaves, rings have no array of their own, accessors are not fused, and a long result is copied four times. These were estimated at 2,800 for a trade and 9,000 for `inspect`.
- Follow-ups and timers run as jobs. 35,000 of a follow-up's cost is its delivery: comparisons of queue ids in a `BTreeMap`, clones of keys, and scans.
- A client that alternates queries and writes still waits for a commit at each query. The cure needs provisional answers in the gateway, or logged results of queries, which the documents rule out.
- Many calls to one remote child still take quadratic time. The cure needs a handler's stack to outlive its turn.
