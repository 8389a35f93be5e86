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
protected. `salvage` keeps the cluster, so by reading, a subscriber that had outputs which it gives up still skips as many new ones.

## What was considered and not done
Ending a resumption that is ahead of its context misses the client that returns late, and would end one that rightly began at a later
output.
