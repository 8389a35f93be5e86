# clients-12, by another route: a call overtook one whose refusal was lost in a deploy

2027-01-02 · clients · current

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
One retry for the calls that a client has in flight behind such a refusal, and for its next call if it sends no `ack`.
A refusal takes as much memory as a gap until the client's next call, and counts towards the
same bound for its connection. No format changes.

| considered | why not |
| --- | --- |
| Hold calls up only while two builds are running. | The refusal can come before the deploy, and the restart is what loses it. |
| Give a refusal a retry record. | Another build may look for it at another home, and a player could write records where he may call nothing. |

## A second opinion
**The replaced test is as strict,** but for the one demand that was the bug. The five calls must still get their old answers in one frame, as different clients, and as one client after two retries. The count still proves that no bad call
was applied. The protocol allows a retryable error for any call, and says what to send then.

**A client that repeats its whole batch was refused for good.** The protocol lets it send an answered call again at any time. If it sends the refused call with each retry, that is refused anew, and the good call behind it got `unavailable` each time.

- With an `ack` that is mended. The `ack` came before the second refusal, and so lifted nothing. A refusal that the last open call acknowledges is no longer noted. `an_ack_lifts_a_refusal_that_is_given_again_after_it` failed before.
- **Without one it is open, as ack-2,** and `a_refused_call_may_be_sent_again_with_each_retry_and_no_ack` is expected to fail. Such a client sends just what one sends that has read no reply and takes its calls for lost, so the gateway can't let either pass.
  It would take a record of the refusal, which was turned down above. Loom's clients send only unanswered calls again. The fix stays, since a wrong order is worse than an error.

By reading, no call hangs, and a client that sends only unanswered calls again gets at least one outcome in every two rounds.

## A good call behind a thousand with bad arguments
Arguments were decoded only as the event ran, and a call behind a refusal does not run. So such calls were refused one in each round, of 10 ms and a commit or more.

Now a shard decodes the arguments of a call that it would turn back as out of order, and refuses bad ones at once, after a commit as usual. And the gateway fails a call behind a refusal only when the later ones are back from the shard,
so that their refusals are not thrown away. Nothing runs sooner than before. The cost is one more decoding for each call that is turned back. No format changes.

`rollouts::good_calls_behind_a_thousand_with_bad_arguments_need_only_a_few_retries` fails without the fix. It first demanded a single retry of mixed calls too, but those beyond the client's window are not sent in that round.
`bad_calls_are_answered_by_their_ids_and_spoil_no_neighbour` now demands its second `bad_request` in the first round.

## Why ack-2 stays open
To apply the good call, the gateway must know that the client has the refusal, or that the refused call can never be applied. These ways were thought through, and none was built.

| way | why not |
| --- | --- |
| Believe the client after some rounds, or some time. | One whose replies are lost, and that repeats its overdue calls, sends the same. |
| Send a WebSocket ping behind the refusal, and take the pong as an `ack`. | A browser or a library answers it before the client has read what came earlier, and drops that if the client then leaves the connection. |
| Give the good call an `ack` of the gateway's own. | A floor is kept at one home, and a build that has the refused event may give it another. It would also give up earlier results that the client may lack. |

The first two would trade an error, which a client avoids with `ack`, for a rare wrong order.

No rule in the gateway can do better. Take a client that reads its replies and repeats its batch, and one that gets no reply and repeats its overdue calls. They can send the same bytes at the same times, so the good call is applied for both or for neither.
If it is, the second client may next send the refused call to a new build, which must then know not to apply it. That build looks for a call's record only at its home, and the old build can't work out the home of an event that it lacks.
So a fix has to store refusals where every build looks, such as at the target, and have calls whose homes are on other shards ask there first. That changes what is stored and adds a hop to such calls, and was not built.

The simulator's `rollouts::a_call_does_not_overtake_one_whose_refusal_is_lost_if_both_are_sent_again_and_again` plays the second client, and demands the right order. It sends what the first one sends, so it guards against any rule in the gateway that would let that one pass.
Nor would it help to close the connection, since both clients begin the next in the same way, or to delay replies at random, since the first may repeat its batch by the clock too.

## A second opinion on refusals out of order
Somebody who had not written that fix read it, and found no fault. The shard looks for the call's record first, decodes just as a run would, and answers after a commit, so it refuses only what it would refuse in order.
The gateway notes that refusal like any other, so no later call passes it. A call that waits for the later ones to come back is still timed out.
`bad_calls_are_answered_by_their_ids_and_spoil_no_neighbour` is stricter than before: it demands the same replies in one round less. The runtime's `api` tests pass.

## A third opinion
Keep e14ff88. This is by reading only. A refusal goes unnoted only if a later open call of that client acknowledges it, and such a client has had the answer. Had that `ack` come after the refusal, it would have lifted it in the same way.
