# stress-9: removed rules counted against the limit for ever

2027-01-09 · operations · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** Once 4,096 paths had had a rule, no rule was accepted again.

**Cause.** A removal is a record too, and those were counted and never dropped.

**Fix.** Only rules in force count against the 4,096. Removals are dropped after a week, as ended bans are, once there are over 4,096 records. Dropping them at once was rejected, since a node that was away would bring the rules back.

**Tests.** `rules::only_rules_that_are_in_force_count_against_their_limit`, a unit test in `directive.rs`, and the check `stress_removed_rules_count`.

**Cost.** A directory may hold 32,768 records of rules, which is the most for one week.
