# group-5: a revived cluster did not stop beside the real one

2027-01-09 · lost nodes · current

**Who found it.** A model, in one of three runs of CI.

**How it showed.** All nodes had lost power. The two sides refused each other, but the revived one ran on.

**Cause.** The first guess, that the real side knew too few of its entries to be committed, was wrong. The logs of 7 failures in 120 runs all showed a race. A lane told its node of its histories only at its next tick, and a follower hears of a commit only with the next message.
So just after the revival had committed, its nodes still looked merely old, and admitted the real ones. Gossip then crossed. The revived side now knew the real nodes' names, and so took them for a copy, for which it must not stop.

**Fix.**

- A node's standing also has the branch that its leader is about to commit. A history that this branch would part from is contested. That passes if the leader is lost.
- A lane publishes that in the turn in which it logs the branch.
- A node remembers what each stranger first showed it. So it still stops if the two met even earlier, during the vote.

**Tests.** `copies::a_cluster_that_a_declaration_has_revived_stops_for_good_when_it_meets_the_real_one` is in CI again, unchanged. `a_follower_that_has_yet_to_hear_of_a_branchs_commit_knows_what_it_parts_from` has no race.

**Cost.** A byte for each shard in a handshake. In each turn, one comparison for each replica.
