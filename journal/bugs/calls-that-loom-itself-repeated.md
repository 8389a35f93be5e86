# The dashboard paid twice, and a call without an id was told to retry

2027-01-08 · clients · current

## The dashboard
Its calls had no id. In a real browser, a double click and an Enter on `fund` minted 3 gold for 1.

Disabling the button while a call is open was already there, and does nothing: the reply comes within the double click. Now the form keeps its id until it is changed, so a repeat is a retry.
A second event with the same content takes "New event", which sends nothing itself, and then "Call". An id without an outcome is kept for the tab, so it outlasts a reload.
The test is the last of `dashboard/test/cluster.test.ts`.

## HTTP calls without an id
A call that timed out got 503, `retry: true` and "try again", though sending it again makes a second event.

| option | verdict |
| --- | --- |
| Keep 503, and change only the text and `retry` | `curl --retry` and most libraries go by the status, and the protocol says that 503 is retryable. |
| Make every error of such a call final | A script that waits for a cluster to come up would break for no gain. |
| `expired` (410), only if some shard may have the call | Chosen. That code is final, and already says nothing about whether the call was applied. The gateway knew which calls are in doubt. |

The test is `interface::a_call_without_an_id_is_told_to_retry_only_if_it_had_no_effect`, which got the 503 before.

## An attempt to break it
A model that wrote none of this found one way to a second event. If the operator looked at another context while a call was open, its reply closed the id though nobody saw it, and the same call paid again: 212 gold for 112.
A form that is gone now leaves its id open. The browser's test has that case, and failed before.

For calls without an id, it read each place where a gateway ends an open call, and found none that says to retry after a sending that had no answer. It ran nothing more for those.
