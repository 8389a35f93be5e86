# txn-1: a local event's outputs overtook those of an earlier event that it conflicts with

2027-01-02 · outputs and mirrors · current

## How it showed
A context and its grandchild shared a shard, and the child between them was elsewhere. A quarter of all bids were announced after a later one, with no fault.

| reproduction | before | after |
| --- | --- | --- |
| `txn_outputs_overtake` | 519 of 2102 bids were announced after a later one, first [2, 4, 3, 5] | 3368 bids were announced in order |

## Cause
A local event's outputs were published at once, on the grounds that whatever it conflicts with is locked or has been resolved here. But an event can be half resolved on one shard.
Its coordinator's writes take no lock, while a call that came back leaves an intent until after the commit. And a move can bring cells that it has written elsewhere to a shard where its intent is still open.

## Fix
A local event's outputs also wait behind an open intent that emits at the same context, if this shard coordinates it, or if it was made before the shard last took a subtree over.
A new leader counts every intent that it inherits. These are the only ways for an event's cells to be here without its locks: all its intents exist before it is decided, and no locked cell moves.

To wait behind every intent would be simpler. But then each arrival at a busy room would delay all its outputs, and log them twice.

## Test
`outputs_keep_that_order_when_a_move_has_made_the_second_event_local`, a script, which failed before. For the call that comes back,
`a_local_event_does_not_overtake_one_that_was_decided_here_and_whose_call_came_back` in the engine, which fails without that condition.

## Cost
In those two cases outputs wait for a commit or two, and are logged twice. No format changed.

## A second opinion

The reproduction passes, but there was a third way for an event's cells to be on a shard without its locks: **a change of owner.** One event writes a child and emits at its sibling, whose shard hears
of the decision late. A second gives the child to that sibling. A third, now local, writes the child and emits, and its output came first.

A parcel that an event across shards plants now counts as a takeover. The script `outputs_keep_that_order_when_a_change_of_owner_has_made_the_second_event_local` failed before. It compares the stamps itself,
because the simulator's checker knows cells by their paths and does not see this conflict.

The cost: a local event's outputs also wait for the intents that emit at its context and are older than the latest arrival at its shard. That was not measured.
