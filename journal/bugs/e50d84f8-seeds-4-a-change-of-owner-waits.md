# seeds-4: a change of owner waits over 10 s

2027-01-10 · engine · open

**Who found it.** CI, at e50d84f8. Seed 7000051136 had passed at 9a52d042.

**How it showed.** The check `waits` fails: a `drive` across shards is sent at 7.47 s, and has no outcome at 17.63 s. Its shards have 4 KiB for their tails. Meanwhile about 180 requests to move succeed, and four nodes are killed or lose power, most of them more than once.

**Cause.** Not found. It is probably what remains of [raft-9](raft-9-events-wait-for-a-slow-page-store.md), whose runs have waits close to the limit, and are redrawn by every change. The same seed failed on other builds, among them the attempts at K10.

**Attempts.** Undoing 95ddd691 and 962967d3 does not help. Undoing f1d19032 as well makes the seed pass, but that commit ends a wrong answer (bind-2), which is worse than a wait, so it stays. Whether it only redraws the run or lengthens such waits was not measured. No fix of the wait itself was built.

**Test.** The seed, its faults and its limit are unchanged. It has left `events_across_shards_end_while_every_leader_waits_for_its_checkpoint` for a test of its own, which is expected to fail: `a_change_of_owner_ends_within_ten_seconds_amid_moves_and_failures_with_small_tails`. A change that redraws the run can make that test's seed pass without fixing anything.
