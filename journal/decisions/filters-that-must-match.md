# Filters that must match

2027-01-01 · testing and measuring · current

**The problem.** Scripts chose packets by their `Debug` text. After a rename a script would hold nothing, stage nothing
and pass. And a review showed that two rules could be disabled without any test failing.

**Types.** The lane's packet types could have been made public, but they reach into every private message of the control
plane. Instead `PeerMessage` shows the three families that scripts use, and scripts match engine messages with ordinary
patterns, which the compiler checks.

**Matching.** A type does not show that a message is still sent at that point, so a run fails if a filter never matched. One flag
for each closure was not enough: in `a || b`, a busy `a` hides a dead `b`. So filters now add up, and each kind of packet gets
its own. They are counted by their place in the source, since a loop's last round may rightly see nothing.

Of the 58 scripts, two had a filter that matched nothing. Both filters are precautions, not the race itself, and are now `hold_if_any`:
`Ask` in `a_move_there_and_back_is_not_undone_by_its_old_messages`, and a candidacy in
`a_deposed_coordinator_cannot_abort_what_its_successor_commits`. A third, the same kind of candidacy in
`a_rejection_keeps_its_place_before_what_would_have_changed_it`, matched at first and stopped after unrelated changes. Whether a given
node stands for election is chance, so we were wrong to demand it.

## The two rules

- **Holding outputs back** (`may_be_early`) is needed. It takes two events that conflict on one shard and only emit on
  another. The grove's `Emit` also writes where it emits, so there locks had always kept the order. A script now stages it
  with a step that only emits.
- **Spoiling snapshots** is needed when a subtree *arrives*. It takes a lost `Cut`, a write, and a whole move, all within
  one read's patience of 500 ms. A script stages it, and without the rule its audit fails the replay.
- When a subtree *departs*, it is needless. A move freezes only while no snapshot overlaps it, and none begins while it is
  frozen. That call is now an assertion.

Both scripts also run with their rule disabled by a planted bug, and must then fail.
