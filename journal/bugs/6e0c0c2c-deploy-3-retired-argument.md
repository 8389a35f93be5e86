# deploy-3: a retired argument lost what later builds added to it

2027-01-09 · authors and clients · current

## How it showed
A model that tested deploys found it on real nodes. An argument had once been retyped and retired. A later build gave it a member, which an old receiver dropped from a follow-up. The sender had paid 500 gems.

## Cause
A name stays in `retired` for good, and counted against every other build, later ones too. So did the name of a whole method.

## Fix
A name counts only against a build that is known to be earlier: one with a lower `version`, or that has retired less of that method.
The deploy check keeps that true. A second change of a retired argument needs a further name, such as `pay.amount.2`, and a build that changes the arguments must keep the names. A second change that is in a cluster's history already keeps no build out.

Ignoring `retired` wherever the argument still exists was rejected, since it is the only way to remove a member from an argument. Numbering the builds would not have ordered those of earlier releases, or of a backup.

## Test
`a_later_builds_member_is_not_dropped_from_an_argument_that_was_once_retired` and `a_deploy_is_refused_if_old_nodes_could_not_tell_that_it_is_the_later`. The check is `deploy_retired_argument`.

## Cost
Some deploys need one more name. If an earlier release let a second optional member go under the same name, calls that still have it wait or fail until a further name is added.
