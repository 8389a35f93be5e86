# engine-3: a call to another shard that took 0.3 s never committed

2027-01-02 · events · current

## How it showed
`engine_slow_callee` (350 ms) had "no outcome after 30.0 s, 18 new terms", and `engine_delete_apart` (100,000 contexts) the same with 15. On one shard each took 0.4 s or less.

## Cause
The attempt's 100 ms ran out, and it became a dry run, which repeats its calls every 150 ms. The called shard knew a repeat only while its job waited, so it ran the handler for
each one, at once and outside any slice. They came faster than they ended. Even without that, the deadline only doubled with each failed attempt, up to 3.2 s.

## Fix
This is the third rule of [the design for long turns](engine-2-long-turns.md#the-design).
- A shard keeps what each branch has returned until its attempt ends, or has been silent for 2 s, and answers a repeat from that (`txn/answers.rs`). To do so is to send a message twice,
  which the network may do anyway. So nothing is logged, and beyond its share of memory nothing is kept.
- An answer says how long its handlers took. The caller adds twice the longest *step*, which is one of its own runs and the callees of that run, to every later deadline
  (`job/run_times.rs`). So the second locking attempt has the time that it needs. The same holds for a slow caller, whose deadline used to count from before its own run.
- Once branches have taken 20 ms of a turn, further ones queue up with the other ready jobs.

Doubling the dry run's period, as was proposed, would have made every event wait longer after a lost packet, and the kept answers make repeats cheap enough.

## Test
`long_turns::a_slow_callee_runs_three_times_at_most` and `a_slow_caller_does_not_use_up_its_own_attempt`, for handlers of 150 ms to 1.95 s. Both fail if answers are not kept and
deadlines don't allow for runs. Afterwards `engine_slow_callee` took 1.1 s and `engine_delete_apart` 0.6 s, with no new term.

## Cost
- A slow callee still runs three times: in the attempt that runs out, in the dry run, and in the attempt that commits.
- Each branch reads the clock twice and copies its result once. An event whose handlers are slow holds its locks that much longer if a shard that it needs falls silent.
- `Prepare` and its answers have one more field each (version 7 of the peer protocol).

## A second opinion
Both reproductions passed, and so did two larger copies that had no outcome in 30 s at f884216: `engine_slower_callee` (1.2 s) after 3.7 s, and `engine_delete_more_apart` (300,000 contexts) after 8.9 s,
with no new term. With half of all branches queued and not run at once, 900 seeds of the simulator passed.

100,000 `cx.owned` in one `at_once` on another shard, which had no outcome, now end with no new term. They took 8.4 s, and 27.8 s on a crowded machine, where 12,500 take 0.3 s. Most of that is the caller's.
