# `loom upgrade` said that all contexts had the latest version though one did not

2027-01-02 · deploys and values · current

## How it showed
By reading, and then on a real node. After the command had listed the contexts, the only outdated one changed owner, and a new one of its name was created at its old address.
The command printed "Upgraded 0 contexts. All in / now have the latest version." An author who believes that, and removes the conversion from the `#[upgrade]`, loses that context's old state.

## Cause
The command ended at the first pass whose visits upgraded nothing. But a change of owner upgrades nothing, and a visit misses a context whose address a namesake has taken, whose forwarding address has gone, or that keeps ahead of it.

## Fix
Each chunk of a snapshot now tells the lowest version of each kind in it. The command reports success only if its last listing, which is of one moment, had no outdated context. Before a pass that it makes only for that reason,
it checks again that all nodes run one schema, since a node with an older build would keep it going for ever.

## Test
`an_upgrade_of_all_misses_no_context_that_has_left_its_address_to_a_namesake`, among the command's tests. It failed before the fix.

## Cost
The result of `loom.backup.read` has one more member, `least_versions`, which an older command ignores. Against older nodes the command does what it did. Nothing that is stored has changed, nor has a backup's file.
If clients' own events upgrade the last contexts, the command makes one more pass than before.

## A second opinion
The command's tests pass, and the new one fails if the listing's versions are ignored. By reading, the version is taken from the snapshot's own cells, and a failing upgrade or a node with an older build ends the command. The root is not among the `least_versions`, but it never changes owner, so its visit can't miss it.
The command goes round for as long as an outdated context keeps ahead of its visits, which is better than a false report. Nothing was changed.
