# gateway-10: two kinds of view could never be mirrored

2027-01-02 · outputs and mirrors · current

## How it showed

Both ended in `unavailable` every 5 s on a healthy cluster.

| Reproduction | Before | After |
| --- | --- | --- |
| `gateway_first_copy_never_ends`: 40,000 players, flushes of 30 ms | no update in 20 s | an update after 8.1 s, and no error |
| `gateway_outdated_root`: a root of version 2 without a stored visible cell | no update in 15 s | an update after 0.1 s |

## Cause

(a) A first copy takes a commit for each slice, and answers no question until it is complete. The gateway gave up 5 s after its question, however well the
copy was getting on, and the next try started over.

(b) A part asked for the upgrade only of contexts that it had a page of. The root exists without any cell, and so may have none.

## Fix

(a) Silence counts from the later of the question and `Assembly::copied_at`: when the copy of some part last got further than any before it, since the parts
were last brought to a clock. That covers a later copy too. A copy that only keeps starting over is still given up, so its clients still try another node.

(b) The part whose top is the root asks for the root's upgrade.

## Test

In `loom-lane`, `gateway::mirrors::tests`: `a_first_copy_may_take_long_while_it_gets_on` and `an_outdated_root_without_cells_is_upgraded_for_its_mirror` failed
without the fix. `a_first_copy_that_keeps_starting_over_is_given_up` guards what had to stay.

## Cost

None in speed or format.

## A second opinion

Both reproductions pass; the first update came after 9.3 s on a busy machine. A first copy that needed more than 10 s of commits was still late.

## Several slices in flight

Eight slices may now wait for their commits, and a context that is in memory counts for a sixteenth of one that must be loaded.
`a_view_of_many_children_is_copied_in_time_though_a_commit_takes_100_ms`, in the engine, failed without that. By arithmetic, commits of 100 ms now carry 10 MB or 20,000 cold contexts a
second. A view that needs 10 s even so is late, as [the limits](../../docs/known-issues.md) say.

That test lets the rendering take no time, as it did when it was one call, so it is as strict as before. But it commits after every slice, and so says nothing of slices in flight. `several_slices_of_a_first_copy_share_a_commit` does.
`a_huge_view_has_its_first_update_in_time`, with 64 MiB and commits of 200 ms, is expected to fail.
