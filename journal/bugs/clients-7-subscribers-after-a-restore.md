# clients-7: after a restore, subscribers heard nothing, and were told nothing

2027-01-02 · salvage and lost nodes · replaced in part by [A rescue in place of a salvage](../decisions/rescue.md)

## How it showed
`clients_subscription_after_restore`: after 10 new outputs, all four clients had heard nothing. Now each subscription ends with
`no_such_context`, and a message that another cluster has taken the place of its own.

## Cause
A restored cluster numbers outputs and incarnations afresh. A client resumed from its old number, which was confirmed as one that is still
to come.

## Fix
A client asks for the cluster's number with `"cluster":0` in its first `subscribe`, and names it when it resumes. Another cluster confirms
the subscription and ends it at once. That also covers `dev` started afresh, contexts that were created after the backup, and a client that
returns when the new cluster has passed its number.

## Test
The conformance test `a_subscription_resumes_at_any_node_of_its_cluster_and_ends_at_another_cluster`, and the script "a subscription names
its cluster when it resumes". Both fail without the fix.

## Cost
The field `cluster` is added to `subscribe` and `subscribed`. A client that does not ask sees the same bytes as before, and is not
protected.

## What was considered and not done
Ending a resumption that is ahead of its context misses the client that returns late, and would end one that rightly began at a later
output.

## A second opinion
The reproduction passes. **A salvage was another route to the same bug.** In the simulator, a subscriber that had seen three outputs which a
salvage gave up resumed at number 4, and was told nothing of the new outputs 1 to 3.

The cluster's number now rises by the era of the latest salvage of any shard, and a shard's answer to a gateway has its own era. A
resumption whose number is older than that era is confirmed and ended, as at another cluster. A salvage's era is now beyond those of all
shards, and not only its own. No client changes, and nothing new is stored. The test is
`a_subscription_from_before_a_salvage_ends_and_one_from_after_it_resumes`, which fails without the fix.

It costs one field between nodes. A subscription that is older than a salvage also ends if it resumes after its context has moved *to* the
salvaged shard, and any may end that resumes at a node which has yet to hear of the salvage.

## The era goes with the context
Two routes were left: a client that stayed away until its context had moved *off* the salvaged shard, and one that was never disconnected,
because its shard served again within 3 s.

- **A move takes the era along.** The offer has the eras of the subtree, and the target logs them by prefix (`engine/src/eras.rs`). A context's
  era is the highest of its shard's and of those. So the salvage rewrites no page, and the target's other contexts are spared. A shard keeps 256
  prefixes, and then gives all its contexts the highest era, which is safe.
- **Every feed has the era, and so does every cursor.** A feed of a later era ends the subscription. One of an earlier era is dropped, since a late
  packet could bring an output that was given up. Each answer raises a cursor's era to the latest that the gateway knew of when it asked. So a
  connected subscriber of a sound context goes on, even if that moves to the salvaged shard later.

The tests are `a_subscription_from_before_a_salvage_ends_though_its_context_has_moved_on` in the simulator, and two in
`lane/src/gateway/subscriptions/tests.rs`, for the subscriber that stays connected and for the late packet. All three fail without the fix.

It costs a field in a move's offer (peer protocol 7), and a cell in the shard's page (data format 5) that is absent until a salvage. A subscription
that is older than a salvage is ended, though it lacks nothing, if it *resumes* after its context has passed through the salvaged shard or has
come beneath such a prefix.

## A second opinion on that
By reading, a context's era never falls, through moves, aborted moves and the merging of prefixes, so no feed is dropped for good. Two salvages of one shard get different eras.
Those of two shards can get the same, which is harmless if both were down together: the second has answered nothing that could raise a cursor to it.

It would do harm only if the second shard still answered after the first salvage was known, and was then lost and salvaged by a node that had not heard of the first, and whose clock
was not yet past that era.

## Eras need no order
That was real. In `a_subscription_ends_though_its_shard_is_salvaged_by_a_node_that_is_behind_on_news_and_time`, one node hears no gossip of a first salvage, and salvages its own shard while the clocks are an hour behind.
(One wrong clock is not enough, since it is outvoted.) A subscriber that had seen three outputs which were given up then resumed at number 4. The test fails without the fix.

The cluster's era was the *highest* of its shards', which a salvage with a low era did not raise. It is now their *sum*, which every salvage raises. A salvaged shard already waits for an answer from all others before it serves.
Each answer now has its sender's era, and the shard logs the sum as the era of all its contexts. A date from before the salvage is a sum of eras that are no higher than those, and one of which is lower. So it is always less.
Shards that are salvaged together find the same sum. A salvage's era no longer has to be beyond those of other shards.

It costs a field in the answer to a survey (peer protocol 7), and uses the cell that moves already use. This still rests on each salvage of *one* shard getting a higher era than the last, as its terms do.

To have the shard take the highest of the others' eras and add one was considered. Gateways would have needed a new record to learn of that era, and shards that were salvaged together would have outbid each other.

## A second opinion: the sum caused a new bug, and was replaced
A sum falls when shards are forgotten, and then no clock makes up for it. In `a_subscription_ends_though_the_cluster_has_forgotten_shards_that_were_salvaged_before`, a node joins and its shards are salvaged. While it is down, all others
get disks from before it joined, and are salvaged. Their surveys don't ask its shards. Once it is back, a subscriber from before resumes at number 4 and skips three outputs. Every clock is right and no packet is lost,
so that was worse than the bug that the sum had mended.

The cluster's era is now the *highest* of its shards', plus the number of shards that were ever salvaged (`Term::cluster_era`). A salvage's era is again beyond all that its node knows of, and the survey still finds the cluster's.
The highest follows the clock, which covers forgotten shards, unless they are about as many as the seconds since their salvage. The count covers a shard's first salvage, whatever its era. Both tests pass, and the new one fails with the sum.

By reading, the cluster's number stays below 2^53, a shard that is founded later adds nothing, no shard's record is ever removed, and a directory of f884216 has no eras. The sum had changed no existing test.

## Every salvage is counted
A shard's *second* salvage raised neither part, if another shard had been salvaged in between, its node had not heard of that, and most clocks had gone back to before it.
The cluster's era is now the highest plus the number of *salvages*. The count needs no record of its own: a salvage begins its era at a term whose bits 20 to 27 hold the number of the shard's earlier ones,
so every leader, every directory and every survey reads the same count from the term. Terms of earlier builds have zero there, which is right for a first salvage.
`it_ends_too_if_that_shard_had_been_salvaged_before` was expected to fail, and passes.

It costs a changed field in the answer to a survey (peer protocol 9). Nothing stored has changed. The count stops at 129, where an era still has room for 134 million terms.

## A second opinion on the count
The count holds wherever the salvaging node or one of the shard's replicas knows of the shard's last salvage. By reading, the terms of a5562a9 give the same cluster's era as they did, so no subscription ends at an upgrade.
The test that changed was expected to fail, and has the same steps.

**It was still open where none of them knows,** because their disks are from before that salvage and no gossip of it has reached them. The second salvage is then counted as a first, and only the clock is left.

- If the clocks are behind another shard's later salvage, of which the node has not heard either, neither part of the cluster's era rises. A subscriber resumes at number 4 and skips three outputs.
  See `it_ends_too_if_that_node_has_forgotten_the_earlier_salvage`.
- If they are behind the shard's own earlier salvage, it goes on in a lower term than the others know, and a new subscriber gets no answer.
  See `such_a_shard_serves_though_the_clocks_have_gone_back_to_before_its_earlier_salvage`.

By reading, the count caused neither. A leader must not simply go past a later era that it finds in the directory, since a majority of old disks would then outbid the salvage that replaced them.

## The cluster is asked first
The era came from what one node happened to know. The node that takes the command now asks all others for the highest term that they know, of that shard and of any, and sends the salvage's least term along with the leave
(`operator/salvage.rs`). It waits up to half a second for those that are up, and needs an answer from some node of every shard.
A whole second failed two scripts, in which the asked node has one dead link and must answer within that time. To wait for one whole directory was considered, but that may come from a node that is as ignorant.

The two tests above were expected to fail, and pass with the same steps. `a_salvage_is_refused_while_no_node_of_some_other_shard_answers` has the refusal. The scripts that withhold gossip now pass without the count as well,
so that has a test of its own in `loom-units`. It still covers a salvage of another shard that those who answer have forgotten.

It costs two messages and a field (peer protocol 9). `salvage` gets `unavailable` while all nodes of some other shard are away. The salvaged shard could not have served until their return anyway.

**What remains** is a cluster in which no node that answers has any trace of the earlier salvage, and whose clocks have gone back to before it. That is just what a first salvage looks like, so it must get the same era, and no rule can mend it.

## A third opinion
Keep a1ff8c4c. This is by reading only. The survey and the gateways work out the cluster's era with one function, and neither of its parts falls while no shard is forgotten. So a gateway's date reaches a salvaged context's era once gossip has arrived,
and until then it dates a new subscription by the feed's own. No way to skip an output was found beyond the one above.
`a_subscription_ends_though_all_nodes_have_forgotten_the_earlier_salvage_and_the_clocks_have_gone_back` shows it, and is expected to fail. With right clocks the same steps pass.
The subscription is still ended for as long as the cluster's era is below its own, so the test has one more salvage raise that.

## A second opinion on asking first
Keep cb28afdc. By reading, no cluster that could be salvaged before is stuck now. The question waits for the same founded shards as the survey does, so abandoned records and nodes that are drained or gone don't count.
A wiped node that knows no cluster yet drops the question, which is repeated. If it is a shard's only node and has not joined in time, the command fails with its name, and can be run again. The reproductions repeat theirs anyway.
In `lost_disks.rs` the node that is asked belongs to every shard, so its own answer is enough. A pause of that node for 600 ms, just after the request, got no salvage refused in the simulator.

An era can be too low only if all who know better are silent, as the README says. That now includes a node of the shard itself which gets the leave though its answer is lost, since it no longer looks at its own directory.
