# floors-1: a client that has called very many addresses is kept out, and no `ack` frees it

**This bug is open.**

## How it showed
The simulator's nemesis had been made to replace a client before it had called many addresses, after a seed had failed. With that change taken back, seed 3000000155 ends with a
client that acknowledges all it can, and is still refused with `overloaded` 30 s after the last fault.

## Cause
An `ack` turns a client's records at a home into a *floor*, which must stay for a window, so that a late duplicate is not applied again. A floor counts 256 bytes against its subject's bound.
So floors alone can fill the bound: 48 of them in that seed, and 262,144 for a player on real nodes. P34 promises that an `ack` frees the bound. Nothing is lost, and the client is served again when the oldest floors expire.

## What would fix it
An `ack` holds for all homes, so one floor for each client and shard could take the place of that client's others. It would have to go along with every move and be in every backup, as the expired dates are.
That has not been tried.

## Test
`open_bugs::an_ack_frees_a_client_that_has_called_many_addresses` is expected to fail. The nemesis stays as it first was. A run that ends only with such clients fails `floors` in place of `progress`,
and CI allows that for seeds 3000000155, 3000000206 and 3000000289, and for no other. The last two began to fail when later changes gave them other random draws. Their clients had called 56 and 66 addresses.

## A second opinion
The verdict was too wide. It renamed any check that failed during the wait for replies, and with no client left waiting its condition held trivially, so a wrong last reply would have been called `floors`.
Now only `progress` is renamed. That was found by reading. The reader also noted that such a run's history was not judged. All that it has answered now is, before `floors` is given, though without the closing reads.
One gap remains, in those three seeds: the verdict counts a client's addresses on all shards, while the bound is for each shard.

## A second reading of the expected failure
It is not as strict as a pass, and stands only as the mark of this open bug. The three seeds skip the closing checks, and addresses are counted over all shards, so a leak in the
bound could hide in them. The other 297 seeds are judged as before.
