# clients-7: after a restore, subscribers heard nothing, and were told nothing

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

Still open: a client that stays away until its context has moved *off* that shard skips outputs as before, which
`a_subscription_from_before_a_salvage_ends_though_its_context_has_moved_on` shows, and is expected to fail. By reading, so does one that is
never disconnected, because its shard serves again within 3 s. Marking each context would close both, but the salvage would have to rewrite
every page before it serves. Ending all older subscriptions would close the first, but punish every sound shard.
