# features-10: many timers made any new leader depose itself again and again

2027-01-02 · timers, follow-ups, tasks and names · current

## How it showed
With 2,500,000 timers for different seconds and one kill, "the longest wait of a call was 22.0 s, and there were 37 new terms" (`features_turn_of_buckets`).
A restore of as many had 38 and 49 new terms (`features_turn_of_wakes`).

## Cause
A new leader listed every bucket of the timers' index before it served, and took in a whole bucket in one turn. A restore woke the timers of 128 contexts in one event.
Each took longer than an election, and nothing committed first, so the next leader repeated it.

## Fix
Buckets are listed 1,024 at a time, and only as their time comes near. A bucket's entries are taken in 4,096 at a time. What remains of a long turn, such as reading one
very large bucket, [no longer costs the lead](engine-2-long-turns.md).

## Test
`backlogs::a_new_leader_lists_only_the_timers_that_are_near_and_in_the_end_fires_all`, which fails if all are listed at once, and `all_timers_of_one_moment_fire_though_they_are_loaded_in_parts`.
Afterwards "the longest wait of a call was 0.1 s", and the restore had "0 new terms".

## Cost
None that was measured. No format has changed.

## A second opinion
`features_turn_of_buckets` had a longest wait of 0.4 s. `features_turn_of_more_wakes` has 5,120,000 timers: at f884216 it had 40 new terms and "the restore stopped halfway", and now the restore ended, with one new term on a
crowded machine. With one bucket and one entry to a turn, 900 seeds of the simulator passed. Nothing broke.
