# author-9: A sandbox gave a player the outputs of a context to which he may not subscribe

2027-01-10 · authoring · current

**Who found it.** A model that wrote none of the code, which wrote handlers from the manual and ran them on real nodes.

**How it showed.** `outputs_as` gave an output of a shop that has no `subscribe` rule. A cluster answered `forbidden`.

**Cause.** It looked only at each output's receivers.

**Fix.** It asks the rule first, and gives nothing to a player who fails it.

**Tests.** `like_a_cluster::a_player_who_may_not_subscribe_gets_no_outputs` in the `api` tests, and the check `sandbox_gives_a_player_only_outputs_that_he_may_get`.

**Cost.** None.
