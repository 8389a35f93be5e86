# known-11: follow-ups kept a context's clients out

2027-01-02 · clients · current

## How it showed
A thousand senders gave one context 100 s of work in follow-ups, and a client's call there was not served within 10 s (`known_follow_ups_keep_clients_out`).

## Cause
Follow-ups and clients' calls shared their unit's list in the shard's queue. No window holds follow-ups back, so that list was always too long, and each client's call was declined.

## Fix
A unit's follow-ups have a list of their own, which takes its turns like another unit. Allowances still go by both lists together.

## Test
`a_flood_of_follow_ups_keeps_no_client_out_of_their_receiver`, in the engine's standalone tests.

Afterwards the reproduction's client "got ok after 0.2 s".

## Cost
A client's call can pass follow-ups that were queued before it. Nothing ordered the two. A unit that is flooded with both gets two shares of the fair half of the time.

## What remains
A lane that is full only of reading very large calls narrows no window. The last section says what became of that.

## A second opinion
Order holds, by reading: a follow-up joins the list of its predecessor, and the executor checks that one in any case. But `features_turn_of_follow_ups` still had "0% had arrived after 71 s", for two reasons.

- **Each of its 100,000 receivers had a list,** so a client's call seemed to have all of them ahead of it, and every one was declined. Now the follow-ups of only 16 units have a list of their own, and the others share one.
  `follow_ups_to_very_many_contexts_keep_no_client_out_of_their_shard` fails without that. The cost is that the shared list is first come, first served, and waits behind a home that has no room.
- **Each tick looked at all 100,000 queues for a timeout,** which took over 80% of the lane in a profile. With only the first fix, 52% arrived in a minute. A tick now looks only at the queues that have a deadline.
  That changes nothing but the time taken, so only the reproduction shows it.

Afterwards "100% had arrived after 19 s", on a crowded machine.

## A second opinion on the shared list
**Homes that waited for another shard stopped the follow-ups to healthy ones.** With 40 such homes, some were always at the front of the shared list, and none of 100 follow-ups to a healthy context ran in 20 s. A follow-up whose home has no room now
gets its unit's own list, however many there are. `follow_ups_to_homes_that_wait_for_another_shard_hold_up_no_others` failed before. By reading, those that were queued just before their home filled up still hold up the shared list, until they are declined.
The list of queues that have a deadline was only read, and no fault was found. The reproduction was not run again.

Another reader checked that change, in e3f24d4, and would keep it. A follow-up still joins the list of its queued predecessor or duplicate, so their order holds. There are no more lists than queued calls.

## Calls that are slow to admit
**How it showed.** Ten players each sent 30 calls whose access rule takes 50 ms. The last reply came after 15 s, though every window was kept.

**Cause.** A call is decoded and admitted as it is read. Only a shard declined calls for their age, and this queue was in front of it. Also a turn's reading was bounded only by bytes, so it could take all of those 15 s.

**Fix.** A turn stops reading once that has taken 50 ms. A connection knows since when its input has waited for the lane. From 5 s on, its calls are declined before any code of the application sees them.
Time that it spends beyond its rate or its window does not count. Such a copy has reached no shard, so `"taken":false` is true of it, and it leaves the usual gap.

**Test.** `handlers::calls_that_are_slow_to_read_are_answered_or_declined_within_10_s` was an expected failure. It still failed, with 15.3 s, when only the age was checked, since the clock of a turn stands still. The first reproduction, of follow-ups, was not run again.

**Cost.** One reading of the clock for each message, which was not measured. After a lane has stood still for 5 s, the calls that were waiting to be read are declined, with a pause of a second.

**What remains.** A call can be declined only once it has come whole, and its age counts from its last bytes. So calls that are still in a socket, in the network or at their senders wait for as long as they take to read.

## A second opinion on slow admission
No way was found to apply a declined call, or to overtake one. `a_call_that_is_declined_for_its_wait_to_be_read_is_neither_applied_nor_overtaken` counts what a real node applied, and sends a later call into each gap.
By reading, a connection whose turn is cut short keeps its unserved input and goes to the back of the queue, so none starves or loses its wake-up. A late duplicate takes the same path as one beyond a connection's limit.

What remains takes much less than very large calls. A connection's age starts anew with each read of its socket, which may be as short as 64 KiB. With 20 KB of padding in each of the same 300 calls, the last reply again came after 15.3 s.
`long_calls_that_are_slow_to_read_are_answered_or_declined_within_10_s` shows that, and is expected to fail. Keeping the age until the socket is empty would also decline the fresh calls of a sound connection that always has more to read, so it was not built.
The fix was not taken out to see its test fail. That test was an expected failure before it.
