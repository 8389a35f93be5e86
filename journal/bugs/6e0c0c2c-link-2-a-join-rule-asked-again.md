# link-2: a visit could not be kept or left once its visitor failed the rule for joining

2027-01-09 · visits · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** With a rule over the path, a change of owner ended a connected player's visit as `forbidden` in all four clients, and it lapsed (N105, P152). With a rule over a claim that a new token had changed, `leave` got `forbidden`, and the visit went on (N103).

**Cause.** `presence::admit` asks the rule of `#[on_join]` again for `loom.visit` and `loom.leave`, with the present path and claims.

**Fix.** Not fixed yet.

**Tests.** `link_visit_ends_at_a_change_of_owner` and `link_visit_can_not_be_left`, expected to fail.
