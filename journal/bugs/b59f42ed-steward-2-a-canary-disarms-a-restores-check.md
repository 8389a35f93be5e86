# steward-2: A deploy that was turned back disarmed a restore's check of retired arguments

2027-01-10 · deploys · current

**Who found it.** A model that wrote none of the code, on real nodes, with no fault.

**How it showed.** A build that retypes and retires `pay.bag` had reached one node, and was turned back. A later backup was restored into that build, and its timer paid 10 coins and none of 500 gems.

**Cause.** A retirement counted as older than the backup if any remembered build had it.

**Fix.** Where a backup has values for a retired argument, each of them is held against the build's type, as for [steward-1](b59f42ed-steward-1-a-retry-drops-a-retyped-argument.md).

**Tests.** `let_in_builds::a_stored_value_of_a_retired_argument_is_lost_only_if_the_build_would_change_it` in the `api` tests, and the check `restored_timer_keeps_its_argument_after_a_canary`.

**Cost.** Such a restore reads its file once more.
