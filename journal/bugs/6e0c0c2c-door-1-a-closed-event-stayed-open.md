# door-1: an event that a deploy had closed stayed open during the rollout

2027-01-09 · security · current

**Who found it.** A model that tested the fix of [deploy-11](6e0c0c2c-deploy-11-rules-in-a-rollout.md).

**How it showed.** `door_event_becomes_internal` and `door_event_is_removed`: a stranger minted coins at an old leader, through a new gateway too.

**Cause.** Rules were compared only for the events that both builds have.

**Fix.** An event that the later build lacks has the rule `false` there.

**Tests.** `a_narrower_rule_of_an_event_holds_at_every_gateway_and_every_leader` has two more events.

**Cost.** A player's call of a removed or renamed event waits from the start of the rollout, and the session's later calls wait behind it. It used to work until its leader was replaced.
