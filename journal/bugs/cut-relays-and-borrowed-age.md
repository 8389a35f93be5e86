# Cut relays, and borrowed age

2027-01-08 · feeds · current

Both faults were found by reading [the relays](../decisions/watched-hot-rooms.md) and [the path of calls](../decisions/one-path-for-calls.md). Each test below failed before its fix.

## A relay that can't reach the next node
Relays were chosen among nodes that are up, and a detour is sought only for a silent shard. So a cut between a relay and the next node was never mended, though both reached the shard.
For as long as it lasted, subscribers there got their outputs only with each renewal, and every change made the lane copy its whole view again.
In `scripts/crowds.rs` an output took 800 ms and a mirror's change 1,100 ms, which breaks P81.

A lane that has missed feeds now says so when it renews its lease, and is fed directly for a minute. Both then take under 250 ms.
The first miss still costs about a second, and so does the try after each minute. Acknowledgements between relays would close that, but relays would then keep state.
Loss for any other reason also makes a lane shun its relay, so a shard may send more while its own links drop packets. That was not measured.

## A call's age could be borrowed
A retry counts as having waited since its client's highest failed call came. That assumed that lower numbers come first. A client could leave call 1000 waiting, and have each new lower call refused once behind a gap.
Each then passed the queue as if it were 10 s old, which breaks P64. A new call below the waiting one now makes the gateway forget that wait.
The test is `a_call_that_is_left_waiting_far_ahead_lends_its_age_to_no_new_one`.
