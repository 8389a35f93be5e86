# Can the simulator's checks fail?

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
