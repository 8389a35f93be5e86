# deploy-11: old nodes showed what a new build hides

2027-01-09 · security · current

## How it showed
A model that tested deploys found it on real nodes. A build replaced `mirror = true` with `#[viewers]`, and old nodes went on showing the cards to anybody. So they did after any narrowing of `mirror`, `subscribe`, `findable`, `allow` or a function of groups.

## Cause
The stored schema had the marks of fields, and none of the rules.

## Fix
It has a digest of each rule's source. A node can't run another build's rule, so while a later build with another rule is up, the node lets no player in by its own. Mirrors and subscriptions get `unavailable`.
Open mirrors end, and the connections of open subscriptions are closed, since clients take an ended subscription to be over. A call goes through if its gateway or its leader has the later build, and waits otherwise.

The first node of a deploy gossips a number, which tells the later build. Two other ways were rejected. If both builds deferred, even a reworded rule would shut players out everywhere for the whole rollout.
If a node took itself to be later than the builds that it found at its start, an old node that restarts would go by its old rule.

## Test
`no_node_shows_a_player_what_the_later_build_keeps_from_him`, `what_a_player_watches_at_an_old_node_ends_when_a_build_with_other_rules_comes` and `a_narrower_rule_of_an_event_holds_at_every_gateway_and_every_leader`. The check is `deploy_viewers_in_a_rollout`.

## Cost
Every kind has a new digest, and the directory a new sort of record. A reworded rule stalls players at old nodes as a narrower one does. A change within a function that a rule calls is not seen.
