# live-1, live-8 and live-13: each viewer who joined or changed groups cost the whole view

2027-01-09 · outputs and mirrors · current

## How it showed
A model that tested views found it on real nodes. Regrouping 2,000 viewers stopped a lane for seconds. Mirrors lagged by 22 to 32 s while players walked, and the last of 500 who joined waited 29 s.

## Cause
Every entry was looked at for such a viewer, and a turn was charged only for what was sent.

## Fix
The entries at which a rule begins are indexed by group. A change of groups looks up only the groups gained or lost. A snapshot leaps over hidden stretches by the same index.
Every entry that is looked at counts against the turn. After more changes than one slice holds, a viewer gets a snapshot if that is less work.

To index every entry under all the rules above it would have multiplied the memory of a large child by its groups.

## Test
`one_who_sees_little_of_a_large_view_joins_it_and_changes_groups_in_one_slice`, and the random `nothing_is_missed_by_leaping_over_what_is_hidden`.
In `live_regrouping_stalls_lane` another player now waits 0.02 s, and in `live_crowd_joins_large_view` all have begun after 0.7 s. The third check is `live_mirror_lags_while_players_walk`. All three pass with ten times as many things. The crowd then takes 5.8 s.

## Cost
About 100 bytes for each group of each such entry.
