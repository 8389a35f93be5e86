# steward-1: A dead letter's retry dropped what a retyped argument lacks

2027-01-10 · deploys · current

**Who found it.** A model that wrote none of the code, on real nodes, with no fault.

**How it showed.** A letter had `Bag { coins: 10, gems: 500 }`. A later build gave `Bag` other members, and retired the argument. The retry ended with 0, and paid 10 coins and no gem.

**Cause.** The retry asked only whether the argument's name was gone.

**Fix.** The stored value is held against the argument's present type, and the retry is refused if any part would be dropped or changed. That covers a letter which was returning to its sender too. See [the decision](../decisions/what-the-deploy-check-lets-in.md).

**Tests.** `let_in_builds::a_stored_value_of_a_retired_argument_is_lost_only_if_the_build_would_change_it` in the `api` tests, and the check `retried_letter_keeps_a_retyped_argument`.

**Cost.** None.
