# link-2: the rule of joining ended a visit, or kept it from being left

2027-01-09 · visits · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A visit ended with `forbidden` when its boat was sold. Another could not be left once a claim had changed.

**Cause.** The rule of `#[on_join]` was asked again for `loom.visit` and `loom.leave`, to keep made-up tickets from telling anything.

**Fix.** The ticket's context id does that alone, as it already did where the rule names an argument. The distinction between the two is gone.

**Tests.** `a_visitor_follows_and_leaves_whatever_the_rule_of_joining_is` now has a rule over the path; `link_visit_ends_at_a_change_of_owner` and `link_visit_can_not_be_left` on real nodes.

**Cost.** A made-up ticket gets `no_such_context` from the shard, where it got `forbidden` from the gateway.
