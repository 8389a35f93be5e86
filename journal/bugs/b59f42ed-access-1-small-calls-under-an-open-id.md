# access-1: small calls under the id of a large open call stalled a lane

2027-01-10 · security · current

**Who found it.** A model that wrote none of the code, on real nodes. Another found the siblings by reading, while it fixed this.

**How it showed.** A player sent each node one frame, with a call of 1 MB and 200 small ones under its id. Other players waited 19 to 29 s, and every `/livez` failed.

**Cause.** To tell a duplicate from a rival, the gateway worked out the open call's digest anew for each small one.

**Fix.** Whatever a caller makes a node do is linear in what it sent, and is charged to it. The gateway compares the target, the event and the bytes first, and keeps an open call's digest once it has needed it.
A reading of the whole path found more work that broke the rule:

| work | now |
| --- | --- |
| A small query with a lower `seq` had all the open queries behind it sent again, however large. | Those wait until they are first, and the small one is charged their size. |
| A mirror that ended before its first update paid nothing for the copy of its view, nor did one whose entries were hidden. | It pays for the copy and the picking as they are done. The first update costs only what it has beyond that. |
| Old outputs for other players were read for nothing. | They count for half their size. |
| Results were not charged if their connection had closed, or was closing. | They are charged to the player, over HTTP too. |
| Arguments that were made from JSON were all decoded again for each one that did not fit as MessagePack. | Each new try begins at the one that did not fit, so none is decoded more than three times. |

**Not fixed.** The time of handlers and access rules is still charged to nobody (K234). Decoding runs within those, and so counts only by the call's bytes. Each node has its own rate for a player, so one shard can be sent several times that.

**Tests.** `rate_small_calls_under_an_open_id` and `rate_one_frame_for_each_node` on real nodes. In the first, another player now waits 0.04 s, where it was 1.6 s. The gateway has `calls/tests/repeats.rs`, `a_mirror_pays_for_its_first_copy_as_that_comes_and_not_for_later_changes` and `old_outputs_for_other_players_are_charged_too`.
The others are `results_count_against_the_rate_of_a_player_who_leaves_before_they_come` and `an_argument_is_read_a_few_times_at_most_however_many_others_are_read_as_json`.

**Cost.** The first player at a lane to mirror a view of many megabytes that is mostly hidden from her may wait for her rate, as one who sees it all did before. So may one who resumes far back among outputs for others.
