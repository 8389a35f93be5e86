# cluster-11: putting the right disks back did not help

2027-01-02 · salvage and lost nodes · current

## How it showed
Three nodes start with empty or old disks, as when a volume is not mounted, and are then given their right ones.
`cluster_right_disks_put_back` before: "with all five right disks a read got no outcome within 40 s; 5 of 5 shards are unavailable".
After: "a read got 7 within 40 s; 0 of 5 shards are unavailable".

## Cause
The replica on the wrong disk wrote the term that it heard of, which replaced the rollback guard's mark by its own. The right disk then passed
for stale, although the wrong one had never voted or acknowledged.

## Fix
A replica leaves the guard alone until it votes or gets a rejoin grant. An empty one writes nothing while only its term has changed. One that the guard
has exposed still writes that it is stale, but hands the driver the mark that the guard already had.

## Test
`the_right_disks_serve_again_after_three_nodes_have_started_with_wrong_ones`, in `crates/replica/tests/group/lineages.rs`, with empty and with old disks, and with and
without a leader that is still there to fence them. It failed before the fix.

## Cost
None in speed or format. If a leader had named the wrong disks' lineages, the right ones come back unverified, and the shard needs all five nodes for a recovery election.

## A second opinion
The reproduction passed again. It looks at `status` straight after its read, when two shards were still unavailable. Run again with a wait, the cluster became whole.
