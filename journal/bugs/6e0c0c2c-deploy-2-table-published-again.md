# deploy-2: an old root published a table again without its new member

2027-01-09 · authors and clients · current

## How it showed
A model that tested deploys found it on real nodes. An old root staged every row of a table again to change one, and all rows lost their armor.

## Cause
Reading a row noted nothing, in the belief that no row is written back.

## Fix
A row is noted like a stored value, also if the later build has raised the root's `version`. See [one check of copies](../decisions/one-check-of-copies.md).
An old root may still publish rows that it has made itself. Otherwise no table could be replaced after a deploy was turned back.

## Test
`gold_arrives_or_its_event_waits_wherever_the_contexts_are`, by its way from a row to a row. The check is `deploy_shared_republished`.

## Cost
Events that copy such a row wait for the rollout.
