# deploy-7: removing an argument failed events in the rollout

2027-01-09 · authors and clients · current

## How it showed
A model that tested deploys found it on real nodes. A new owner called an old child without an argument that it had removed, and the event was rejected with `handler_failed`.

## Cause
Every refusal by another shard counted as a fault of the code.

## Fix
While another build runs, the event waits if the callee lacks the method or can't read its arguments. It also waits if the owner can't read the result.

## Test
`an_event_waits_for_a_child_whose_build_cannot_take_its_call`. The check is `deploy_removed_argument`.

## Cost
The client's later calls wait behind it.
