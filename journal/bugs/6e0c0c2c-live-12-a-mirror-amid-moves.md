# live-12: a large mirror stood still amid moves

2027-01-09 · outputs and mirrors · current

## How it showed
A model that tested views found it on real nodes. A hall of 200,000 tiles showed nothing while ten booths a second were made on other shards. K90 had the same cause for its pause after a move.

## Cause
Every move ended the stream of the owner's part, and every new stream had the whole view rendered from the start.

## Fix
A stream follows the map: it is told the new holes, and a subtree that arrives is copied within it. The gateway keeps one set of cells for the whole view, and compares each new copy with that.
A round needs no stream once it has begun, so it never starts over.

The first version let a stream keep its watermark and its answers, and a seed failed. A subtree that arrives can link the part with what its shard already owned further down, where intents may be open.

To keep a returned subtree as a hole with a stream of its own was simpler, but each deleted child would have left one for good.

## Test
The script `a_child_that_leaves_or_joins_its_owners_shard_has_nothing_else_copied`, and `a_change_does_not_wait_for_the_whole_view_after_a_move`. The check is `live_mirror_starves_amid_moves`. It also passes with two million tiles.

## Cost
Peers' messages have changed. During a new copy a gateway holds that part's cells twice. A view still needs a moment of about two commits in which none of its children moves.
