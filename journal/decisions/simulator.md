# Can the simulator's checks fail?

2027-01-01 · testing and measuring · replaced in part by [CI runs its steps side by side](ci.md)

**The problem.** Our first storms passed 2,400 seeds in a row. That meant either a sound system or weak storms, and
planted bugs told us which: `cargo run --release -p loom-sim --features planted -- 0..300 --planted`.

| planted bug | first storms (200 seeds) | aimed storms (200) | and two inner checks (300) | first seed, check, simulated time |
| --- | --- | --- | --- | --- |
| a reply before commit | 13 | 24 | 42 | 5, `replay`, 7.1 s |
| commit on two copies | 7 | 7 | 299 | 0, `flushes`, 0.5 s |
| a skipped flush | **0** | **0** | 300 | 0, `flushes`, 0.3 s |
| a retry record lost in failover | 140 | 163 | 245 | 0, `retries`, 3.0 s |
| a half-applied trade | 81 | not noted | 114 | 0, `replay`, 4.6 s |
| a stale read at a deposed leader | 4 | not noted | 12 | 20, `replay`, 31.8 s |
| a wiped node that votes | 1 | not noted | 24 | 20, `succession`, 17.7 s |

The figures are seeds that caught the bug. `replay` runs only at the end of a run, and half the seeds have no trades.

- **Aimed storms.** Faults now follow a burst of events, prefer busy leaders, and come in rounds on one shard's copies.
  We expected that to expose the three bugs of replication. It did little for them, though it soon found real ones.
- **Inner checks.** A client sees a skipped flush only if the right three disks fail within a millisecond or two. The
  simulator can look at every disk when a leader commits, so `flushes` and `succession` do. No check of what clients saw
  has ever caught the skipped flush.

## Can the scripts fail?

We removed 13 rules from the engine and lane, one at a time, by hand. Eleven broke a script at once. The scripts for a
deposed coordinator and for a move's uncommitted decision passed without their rules, and were rewritten until they
failed. The other scripts have not been tried so.

## Speed

By processor time, on a shared machine: 104 times real time for five nodes of one lane, and 79 for all sizes (5,000
seeds, load average about 50 on 32 cores); 61 and 48 at a load of 125. The profile is flat. `cargo test`'s 1,000 seeds
took 124 s at a load of 170.

## How many seeds

We meant to run 100,000, and the machine did not allow it. Two runs covered seeds 0 to 19,999 and 0 to 22,499, at
successive commits, and each had four failures, all in `simulator-bugs.md`. After the last fix, seeds 0 to 4,999 passed.
At one failure in 5,000, more are waiting: `cargo run --release -p loom-sim -- 0..100000` takes about four core-hours.
Later, 100,000 seeds had nine failures, all of them bug 10. With that fixed and `waits` judged in one seed of five, seeds
200000..220000 passed at bc152c5, and 300000..313000 at 6c1bf07.
In 3 to 4% of runs an event expires with its outcome unknown, and the replay proves less.

These ran at a5562a9, in a release build on a busy machine. No seed failed any check.

| seeds | mode | result |
| --- | --- | --- |
| 7000050000..7000052000 | faults | all 2,000 passed, so none failed `waits` |
| 9100000000..9100000060 | faults | all 60 passed |
| 9100000000..9100000040 | `--backups` | all 40 passed |
| 9100000000..9100000100 | `--layouts` | all 100 passed |

## Strained seeds

The seeds from 9,000,000,000 now have [strains](../../docs/internals/testing.md#the-simulator) that only scripts had. In the table above they still played the caravan. Six seeds from each of the nine other
ranges gave the same numbers of commits, moves and packets as before. The fix of rejoins-1 then changed three of those sums, probably since it draws a random number.

We took four fixes out by hand, one at a time, and ran the seeds that play the fitting orchard.

| bug | what was taken out | seeds | result |
| --- | --- | --- | --- |
| [engine-2](../bugs/engine-2-long-turns.md) | the watchdog's word | 24 | 2 failed `progress` |
| [raft-2](../bugs/raft-2-a-large-entry-on-a-slow-link.md) | the word of both ends that a long packet gets on | 24 | 5 failed `progress` |
| [raft-3](../bugs/disk-7-raft-3-checkpoint-does-not-fit.md) | the count of kept pages, and their bound | 24 | 9 failed `progress`, and 1 `leftovers` |
| [gateway-1](../bugs/gateway-1-an-output-under-anothers-number.md) | the fix and its assertion | 150 | **not caught** |

The first two are sent by `crates/node`, so it was the simulator's model of them that was silenced. gateway-1 needs three outputs of one context, the lapse of a lease and a new subscriber, in a certain order within
one batch of at most 5 ms. That takes thousands of events a second, and these runs have far fewer. Its test in the engine is still its only guard in CI.

One of the seeds of that last hunt failed for another reason, which was [rejoins-1](../bugs/rejoins-1-a-snapshot-foils-every-recovery-election.md). The other failures were put down to the model, which was changed:

- A read that was repeated waited again, and no watchdog vouched for a lane that was reading. A real system caches the first, and a real watchdog sees the thread work.
- Disks got their size only after the orchard had been planted, which left a log whose checkpoint could not fit. That is a bug of Loom: [shrink-1](../bugs/shrink-1-a-disk-that-shrinks-below-a-checkpoint.md). The seeds miss it, since healing undoes every shrinking.
- Parked tasks filled a room of 64 KiB, and calls were then rightly refused.
- What a client sent during a long turn stayed at the lane that had just released its connection.

We meant to run 20,000 fresh seeds, and the machine did not allow it. These ran in a release build, and none failed.

| seeds | commit | how many |
| --- | --- | --- |
| 9100000000..9100001200 | 61d9b890 | 1,200 |
| 9200000000..9200004480 | 651b6925 | 4,480 |

Another 20,000 then ran at d676f8e2: 2,000 each from 30000000, 1000300000, 2000300000, 3000300000, 4500300000, 6000300000, 6500300000, 6700300000, 7000300000 and 9300000000. Three failed, all strained ones.

- 9300001547 failed `waits`, which is [stall-1](../bugs/stall-1-a-leader-that-cannot-read-its-log.md).
- 9300000254 and 9300000622 failed `live`. A viewer kept getting `overloaded` from a lane that had no room for its view. In the first, a node had 16 KiB for all its views. That refusal is [as documented](../../docs/configuration.md),
  but the viewer never tried another node, and nor did two of Loom's clients: see [views-1](../bugs/views-1-a-mirror-stayed-at-a-full-node.md).

With `--backups`, only 160 strained seeds have run, at 639ad6c2. Two of them showed the last two faults of the model, and pass now.

### A second opinion

The second of those four failures was no fault of the model, as a script now shows. The others were judged only by reading.

- The last was the model's. A real connection goes to its new lane with its socket and its buffers.
- The third is as documented: parked tasks never expire, and keep their room until an operator acts.
- The first was mostly the model's, but that is now kinder than a real node. A real watchdog vouches only if the thread has used another tick of the processor, and not for one that only waits for its disk.
  So a turn of many slow reads with little work between them can cost a real leader its term, and never does here. Those reads are cached afterwards, so it should not repeat for good. That was not tried.
