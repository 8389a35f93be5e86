# `loom spread` moves contexts that are pinned by their kind

2027-01-10 · placement · open

Found by a model that wrote none of the code, on real nodes, with no fault.

**How it shows.** After `loom rules town pin n0`, `loom spread` moves whole regions. Half a minute later, eight of twelve idle towns are still on other nodes.
A pin that is set for a kind also leaves its idle contexts where they are: none of 30 had moved after 20 s.

**Promise.** P59: pins and rules of placement hold.

**Cause.** `Weighing::close` asks only whether a piece's top may move. `review_rules` then looks only at roots, at paths that rules name, and at contexts with calls, so an idle town is not sent back.

**A fix for its kind.** Take no piece that has a pinned context within. Have a shard review the kinds' rules for a subtree that arrives, and for all that it has when a rule changes.

**Check.** `spread_keeps_the_pin_of_a_kind`. The bug is open.
