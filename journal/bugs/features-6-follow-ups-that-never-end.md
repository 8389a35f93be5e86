# features-6: follow-ups stopped for good on a slow disk, and a wide fan-out deposed leader after leader

2027-01-02 · timers, follow-ups, tasks and names · current

## How it showed
With flushes of 300 ms, "2 of 20 arrived" (`features_slow_disk_follow_ups`). Of one event's follow-ups to 100,000 receivers, "0% had arrived after 61 s, and there were 78 new terms"
(`features_turn_of_follow_ups`).

## Cause
- After 500 ms a queue forgot what it had sent, and sent it again under new ids. An answer that needed two slow commits was always thrown away.
- Every active queue was served in one turn, and the window was for each queue. So 100,000 requests left at once, and again at each timeout and at each new leader.

## Fix
- A follow-up that is overdue keeps its id, so a late answer counts, and the receiver knows the repeat for the same sending. The timeout also follows the shard's commits.
- A shard is sent no more than 1,024 follow-ups, or 4 MiB, that it has not answered. Further queues wait in a line of that shard's own, so a dead one holds up no other
  (`background/in_flight.rs`).
- A turn serves a bounded number of queues, searches a bounded number of senders, and stops when the batch is full. With the bound on bytes, that also keeps redirects and new dates
  from making an entry of any size.

## Test
`backlogs::follow_ups_end_though_every_answer_comes_after_their_timeout` and `a_wide_fan_out_leaves_a_part_at_a_time`. Each fails without its part of the fix.
Afterwards "20 of 20 arrived", and on a crowded machine "100% had arrived after 24 s, and there were 0 new terms".

## An attempt that failed
At first only a queue's first follow-up kept its id. `follow_ups_to_a_slow_receiver_are_not_crowded_out_by_their_own_duplicates` then failed: the late answer let the queue send the next
ones under new ids while their earlier sendings still waited at the receiver, whose errors made the queue start over. With all ids kept, that script passed as it was,
but only just: with twelve other seeds its 15 s of work took 29 to 33 s, and four missed its deadline. Timeouts that came too soon still made most of the receiver's work. So a queue now doubles
its timeout, up to 2 s, whenever an outcome comes only after one. All twelve then took 23 to 27 s, and the script now runs them all. Doubling at every timeout did as well, but left a link idle
for 2 s after it had healed, and `one_that_outlasts_the_forwarding_address_is_kept_and_can_be_sent_on` failed. A receiver's queue also no longer answers a repeat under the same id with `superseded`.
That was found by reading, and no test notices it.

## Cost
One shard can send another about 1,024 follow-ups for each two commits. No format has changed.

## A second opinion
Both reproductions passed. The simulator never fills a shard's line, so it was built with room for 2 follow-ups, one queue and one sender to a turn, and a timeout of 8 ms in every other term. Then 900 seeds passed:
300 of the caravan, 200 of the realm, 200 with old builds and hanging handlers, and 200 ordinary ones. On real nodes, two senders of 50,000 follow-ups each were moved four times, and then the receivers' leader was killed.
Exactly 100,000 arrived. Nothing broke.

By reading, there is one more cost: a line is first come, first served. So a follow-up to a shard waits behind all queues that a wide fan-out has put in that shard's line.

The doubled timeout had a second model, which only read it and found no way to lose, repeat or strand a follow-up: it changes only when one is sent again, and a new leader or a redirect still hurries the queue.
A repeat that is dropped without `superseded` has the id of one that stays queued, so it is answered. There is one more cost. The timeout is never halved, so a queue that never runs empty waits 2 s after
each lost packet, long after its receiver has become quick again.

## A second reader
`follow_ups_to_a_slow_receiver_are_not_crowded_out_by_their_own_duplicates` is stricter than it was. Its old seed, 1, is the first of the twelve, and its load, timeouts and deadline are unchanged.

`a_queued_follow_up_that_is_repeated_under_its_id_gets_no_answer_but_its_result`, among the engine's tests, now checks the repeat that gets no `superseded`.
