# Records of clients, after the rewrites

2027-01-10 · runs · current

The engine's hot path, the gateway's calls, the packing of batches, heirs, stored records and placement were all changed at once. This is what their first runs together showed.

## The first whole run of CI

On 20dcaafe, 442 steps passed and two failed. Three of the simulator's steps were stopped by hand, and passed on 779a1da4.

| failure | cause | what was done |
| --- | --- | --- |
| The compiler's messages for a member that is not data | The plain writer reported the mistake once more. | The writer names the member's type. |
| A property of the map of shards | After retirements, redirects could form a circle at the root. | The map was fixed. |
| Two tests of subscriptions | Rarer repeats of a question sent a subscriber elsewhere a second later. | That change was taken out. |
| Three tests of the chart | Its pods announced an absence and no longer drained. So a smaller `replicas` removed pods with their replicas still on them. | The chart drains again. It needs a way to tell a restart from a removal before it can announce absences. |

None of those tests was changed.

## The records

`record_all.py --seeds 73106-73106 --jobs 11` ran once on 779a1da4, on 26 cores that other tests shared for its first minutes. **All 33 profiles ran, and none of the 126 promises that they judged was broken.**
That includes the first run of `tides`, which goes from five nodes to fifty and back, three times, under a light load.

`small-evening --secure` kept every promise beside them, with a longest wait of 422 ms. Its backup was skipped, since the `loom` command had not been built there.
