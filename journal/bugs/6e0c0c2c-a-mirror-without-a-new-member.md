# In a rollout, an old node's mirror showed a value without its new member

2027-01-09 · outputs and mirrors · current

## How it showed
A model that tested deploys found it. A client of the new build saw a purse without its gems, depending on its node.

## Cause
A view took any member that some build had declared for one that it may leave out.

## Fix
Mirrors now follow the rule for results. While a build that has such a member is running, a value in which it is not at its default can't be shown, so the mirror gets `unavailable` and its client asks elsewhere.
Open views are rendered again when such a build comes up.

While none is up, the value is still shown as the running build knows it. Nothing tells that state from a deploy that was turned back, after which the view would be unavailable for good.

## Test
The script `an_old_node_shows_no_value_without_its_new_member_while_a_new_node_is_up`.

## Cost
Early in a rollout, the few new nodes serve all mirrors that have such values.
