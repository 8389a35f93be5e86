# clients-12, by another route: a call overtook one whose refusal was lost in a deploy

## How it showed
It was found by reading, and then shown in the simulator. A client sends an event that the running build lacks, and then one that it has. The first is refused
and the second applied, and both replies are lost as the node stops. The client sends both again to the new build, which applies the first one second.

## Cause
A final refusal left nothing behind, at the gateway or at the shard. That is sound only if every later copy is refused too. But `unknown_event`,
`bad_request` for arguments, and `forbidden` are the verdicts of one build.

## Fix
A client's pipeline remembers the range of such refusals (`lane/src/gateway/calls/pipeline.rs`). A call behind one goes to its shard naming the call before it,
so it can get its recorded outcome or the shard's own refusal, but does not run. When it comes back out of order it gets `unavailable`, and leaves the usual gap. That error is behind
the refusal in the stream, so a client that sends the call again either has the refusal or sends the refused call first. An `ack` that covers the refusal lifts it too.
It also holds for the calls that are open when their connection closes, and goes along when the connection changes lanes.

## Test
The simulator's `rollouts::a_call_does_not_overtake_one_whose_refusal_is_lost_in_a_deploy` fails without the fix. Four tests in `gateway/calls/tests.rs` cover
`forbidden`, `ack`, a closed connection, and a later call that fails meanwhile.

`bad_calls_are_answered_by_their_ids_and_spoil_no_neighbour` demanded that a call be applied at once behind its own client's unknown event, which is this bug. It now makes
the same demands of calls of different clients in one frame, and names every reply that a single client gets.

## Cost
One retry for the calls that a client has in flight behind such a refusal, and for its next call if it sends no `ack`. Arguments are mostly decoded only as the event runs, so
calls with bad ones that are in flight together are refused one in each round. A refusal takes as much memory as a gap until the client's next call, and counts towards the
same bound for its connection. No format changes.

| considered | why not |
| --- | --- |
| Hold calls up only while two builds are running. | The refusal can come before the deploy, and the restart is what loses it. |
| Give a refusal a retry record. | Another build may look for it at another home, and a player could write records where he may call nothing. |
