# A change of owner that was held up left a forwarding address that was old already

2027-01-02 · timers, follow-ups, tasks and names · current

## How it showed
By reading, and then in the simulator, with a retry window of 4 s. A rider changed owner in an event that waited 3 s for another shard. Letters to its old address were returned with `no_such_context`
from about 2 s after that event had been answered. If the old address's shard heard of the decision 6 s late, as when the coordinator's shard is down, they were returned after 1 s. The guarantees promise a whole window.

## Cause
A forwarding address was dated by its event's time, which is fixed when the event first arrives. The sweep drops those that are a window old.

## Fix
The shard dates such a cell anew when it commits the write (`log_renewed` in `engine/src/background/follow_ups/forwarding.rs`). That is the first moment at which anybody can use it.

## Test
`a_forwarding_address_lasts_a_retry_window_though_its_event_waited_for_another_shard` and `a_forwarding_address_lasts_a_retry_window_if_its_shard_hears_late_of_the_decision`, in the simulator's `follow_ups` scripts. Both failed before the fix.

## Cost
A change of owner decodes and encodes one more small cell for each context, and logs no more than before. A forwarding address that a namesake displaces is dated anew once, and so may last for two windows.
No format has changed, and speed was not measured.

A forwarding address that moves to another shard goes by the time for which that shard has been led. This was seen by reading, and is as it was.

## A second opinion
Both tests pass, as do all other scripts, and both fail with the new date turned off. By reading, the log ends with what the page holds whichever way one event puts and removes such a cell, an alias still never grows old, and a latest forwarding address
of an older layout is logged as it is. Nothing was changed.
