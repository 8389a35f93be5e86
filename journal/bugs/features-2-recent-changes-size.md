# features-2: changing the `N` of a `Recent` overwrote its newest entries

2027-01-02 · deploys and values · current

## How it showed
`features_longer_history` went from 100 to 150 after 1,099 pushes, and pushed 50 more: "of the newest 100 entries 50 are gone (1050 to 1099)". Now none is gone, and 150 are kept.

## Cause
`push` wrote to the slot `number % N`. Under another `N` that slot may hold any entry.

## Fix
`push` reads the slot first. An entry that is still kept is moved to a cell under its own number, and is removed from there when its turn comes. After one round, all are in their slots again.
Readers and mirrors go by the number in each cell, and need no change.

The stored schema now has `N`, and every build uses the largest that is remembered for the kind's version. So an old node drops nothing that a new one would show.

Rewriting the whole ring at once was the other option. That one event could pass `EVENT_BYTES`, and so could every push after it. Asking for a `version` would not have moved the cells.

## Test
`rollouts::a_list_whose_bound_changes_keeps_its_newest_entries_through_a_rollout`, in `runtime/tests/api`, goes back and forth between two sizes. It fails on the earlier code.

## Cost
One more read for each push, and up to two more writes during the first round after a change. A smaller `N` frees no storage, which it did not before either.

## A second opinion
`features_longer_history` still passes. A reading found no loss with displaced entries, with a size that changes again, or with a new `version`. Nothing was changed.
