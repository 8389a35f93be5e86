# store-6: an idle shard forgot nothing while its leader kept changing

2027-01-09 · security · current

## How it showed
A model that tested real nodes found it. The leader of an idle shard restarted every 8 s, with a retry window of 10 s. A call's result stayed on the disks (`store_erasure_result`).

## Cause
Records age by the time for which their shard has been led, so that no wrong clock ages them. An idle shard never logged that time, so each leader began again. The age of outputs was never logged at all.

## Fix
The sweep logs whether anything is left to forget, and until then also its time and the age of the outputs. An idle leader does so 16 times in each of the first two windows, and then twice in the life of an output. One that has inherited such a debt may not last either, so it never leaves over a 16th of its term unlogged, or a second if that is more.

Logging every second until all is forgotten was simpler, but an idle shard would then write for half an hour.

A move still starts the age of its subtree's outputs again, since the target's clock says nothing of the source's stamps.

## Test
`erasure::a_result_leaves_an_idle_shard_whose_leader_keeps_restarting` and `outputs_and_the_names_of_the_deleted_leave_an_idle_shard_whose_leader_keeps_restarting`. Both failed before.

## Cost
After its last event a shard writes some 35 small entries, or about a hundred if its leader changes. `!sweep` has two more cells.
