# deploy-1: an old owner dropped a member that it passed between new children

2027-01-09 · authors and clients · current

## How it showed
A model that tested deploys found it on real nodes. An old owner took a struct from one new child and gave it to another, and its 500 gems were gone.

## Cause
A result was checked only for members that some stored field of the same `version` had gained.

## Fix
The owner goes by what its decoder has passed over, and the stored schema gives the defaults of results. See [one check of copies](../decisions/one-check-of-copies.md).

## Test
`gold_arrives_or_its_event_waits_wherever_the_contexts_are`, `gold_is_not_lost_if_the_build_that_adds_it_also_raises_a_version` and `gold_outlasts_nodes_that_are_killed_and_change_builds_either_way_amid_events` run a real pair of builds in the simulator. The checks are `deploy_passed_member` and `deploy_member_and_version`.

## Cost
Such calls wait for the rollout. A kind whose results have optional members has a new digest.
