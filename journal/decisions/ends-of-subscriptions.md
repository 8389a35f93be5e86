# The ends of subscriptions

2027-01-01 · authors and clients · current

**The problem.** A subscription to a context that was deleted, or that changed owner, went silent. A first user waited
15 s and heard nothing. The shard did say `exists: false` in every renewal, but a gateway looked at that only for new
subscribers.

## Options

| | a context that is back within a renewal (1 s) | a client that changes nodes | numbering |
| --- | --- | --- | --- |
| Act on `exists: false` | missed | missed, and loses the last outputs | kept |
| Send an end message from the leader's memory | missed if the message or the leader is lost | the same | kept |
| Store the end as an output with a number of its own | told | told, with `from` alone | a hole for each end |
| **Store the end between two outputs, and count incarnations** | told | told, if it names its incarnation | kept |

The third is the smallest, but the protocol promises numbers without holes, and a player who travels away and back is
the same context to its clients. So we took the fourth. None of the others was built or measured.

## The design

Each stay of a context at a path is an *incarnation*. Uprooting a context has the effect `End`, which passes through
drafts and intents like any other, so it is undone with a failed call and takes effect with the commit. It logs two cells in the
path's page: the count, and where among the outputs the incarnation ended, with `moved_to`. They move and fail over with
the page, so neither needed new code. An event is charged 96 bytes more for each context that it removes.

A gateway treats a subscriber to a past incarnation as one that is behind, and asks the shard about it in its turn. Live
feeds only hint that the count has risen. That costs one round trip for each end, and leaves one path for the prompt case
and for every lost message.

## What we guessed wrong

- **That `from` would be enough to resume.** A subscriber that had all of the old context's outputs and one that has had
  none of the new context's send the same number. Ending both would keep the second out for good, and ending neither
  breaks the promise to the first. Hence the optional field `incarnation`. Without it, the number means the newer context.
- **That held outputs would need care.** An intent that emits has locked the context's existence or its owner's list, so a
  removal waits for all of them, and the last one releases what was held. A script confirms it.
- **That the clients needed no change,** since an end looks like a refusal. But a client stops the flow for a slow reader
  and later asks again. An end of the stopped flow would be taken for the answer, and the reader would lose the last outputs.
  Hence `"ended":true`.

## One list of subscriptions

A node's session kept its own set of subscriptions, for its limit and for the token's expiry, and struck one off when the
lane's refusal passed by. The lane sends only at the end of its turn, so a second `subscribe` that was read before that was
struck off too, and then ran uncounted and past its token. We found this by reading, and did not provoke it on a real
node. It needed the context to be created between the two requests, but ends would have made it common. The session now
has no set, and asks the lane.
