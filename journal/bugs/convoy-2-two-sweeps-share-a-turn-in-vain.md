# convoy-2: two sweeps that conflict share a turn in vain

2027-01-10 · engine · current

**How it showed.** `more_sweeps_than_can_commit_do_not_hold_up_the_contexts_that_they_lock` allows a child's call 100 ms. With other seeds it reached that in 3 of 12 runs, always at its sixth step.

**Cause.** A turn takes two sweeps at first, and again every 2 s, to find out whether they [gain by sharing it](6e0c0c2c-convoy-1-sweeps-queue-at-the-rooms.md). Two that conflict run one after the other with no rest between, for 49 ms and not 17.
At the start the second also joined 21 ms late, and that turn took 82 ms. A child then waits for both, for a commit, and for the calls that have piled up.

**Fix.** Both rules hold only while a shard has lately said that its events are held up.
- No sweep joins a turn that has begun.
- Once the first of two has ended, and the second is too late for sharing to gain anything, it starts over in a turn of its own. It keeps its age.

| | runs that reach 100 ms |
| --- | --- |
| before | 3 of 12 |
| the first rule, in 15 steps | 0 of 24 |
| the first rule, in 130 steps | 4 of 24, all at the next trial |
| both, in all 200 steps | 0 of 24; 12 of those reach 80 ms |

**Wrong guess.** The first rule was thought enough, since the short runs ended before the next trial. The script itself then failed.

**Not built.** Without trials while others are held up, sweeps that commute would go singly for good beside busy children.

**Cost.** Each failed trial wastes part of one attempt, about once in 2 s for each group of sweeps.
