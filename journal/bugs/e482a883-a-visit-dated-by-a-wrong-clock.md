# A visit that a wrong clock had dated lapsed late

2027-01-10 · timers, follow-ups, tasks and names · current

**Who found it.** `record_all.py`, in the profile `clocks` with the seed 73105: in the restored world, one visit had not ended (P152). That record is lost, and a seed fixes only the faults, so the causes below were found by reading.

**Causes.** A visit is a timer that is due at once, and that the leader holds back. It was set like any other timer, with a wait of zero. So it depended on wall clocks in two ways.

1. **The leader's clock is 2 to 10 s ahead.** The timer then also keeps a wait by that later clock. When the visit lapsed, the timer was corrected instead of fired, came due again, and was held for another lease and grace. So the visit lasted 14 s instead of 7.
2. **Most clocks are ahead, or a restored world's are behind.** The timer was not due until its date, so no leader knew of the visit. It outlasted its client by the clocks' error. A restore did not mark its leave as a repeat either.

The first fits the run. The profile steps one clock by 3 s, and never most of them. The judge looks once the feed has been quiet for 5 s, which is 12 s after a restore if other visits lapse on time.
In the first world the same judge excuses a visit within 25 s of a fault, which is why only the restored one showed it. The judge was right.

**Fix.** The timer's date is now the visit's beginning modulo 12 days, so it lies in January 1970, and no clock can be behind it. A restore takes the visit's beginning from its ticket, and no later than the backup.

**Options.** One date for all visits would put a shard's visits on one page of the timer index, beside its senders. Dating the timer by the earliest clock mends only the first cause. Folding only the index's entry would need two entries to be erased for each visit that an earlier release has stored.

**Tests.** Three scripts in `services.rs` whose names begin with `a_visit_that_began_while`: for the leader's clock, for all clocks and a new leader, and for a restore. All three failed before the fix.

With the fix, one run of the profile with that seed kept every promise. That says little, since the old code had passed it with another seed.

**Cost.** None. A visit that an earlier release began under a wrong clock keeps its date.
