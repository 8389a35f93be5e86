# txn-2: a mirror lacked a child that existed before its owner listed it

2027-01-02 · outputs and mirrors · current

## How it showed
In the simulator, a hero arrived at an address on another shard, and that address moved to its arena's shard before the arena had heard of the decision. Mirrors of the
world never showed the hero. A mirror that was copied in the middle of a restore never showed the restored subtree either. There is no reproduction on real nodes.

## Cause
A first copy finds children by their owner's list, and the stream after it tells of them by their own existence. A child that existed before the stream began, and was listed after the copy, was in neither.

## Fix
When a commit lists a child in some part, and that child exists already and was not planted by the same commit, the part is ended, and the gateways take a new copy.
The watermark has been held below the open intent, so no view was published without the child. Lists that come in a parcel count too.

The other remedy was to put the copy off until older intents are resolved. That does nothing for a restore, and this one rule covers both.

## Test
`a_mirror_shows_a_child_that_moves_to_its_owner_before_that_lists_it`, a script, and `a_view_that_was_copied_during_a_restore_shows_the_subtree_once_its_owner_lists_it`, in the engine. Both failed before.

## Cost
A shard that has mirrored views looks through each write set twice. A part is copied again in the two cases above.

## A second opinion

Its two tests pass, and so does the simulator with the change that txn-1 needed. By reading, the change of owner that got past txn-1's fix does no harm here, since a parcel's lists and cells are both looked at.
