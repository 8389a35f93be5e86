# A drill counted the time for which a connection was rightly left unread

2027-01-02 · tests · current

## How it showed
`a_home_is_flooded` failed its check "answers within 5 s" (P42) at f884216 and at c191fe7, with answers after 5.0 to 5.2 s. All that it showed were on the one connection that many of its clients share.

## Cause
The drill was wrong. The protocol's 5 s run from when a call is read, and a node may read a connection slowly that ignores its window. That connection does ignore it, so the gateway
[stops reading it](../../docs/internals/flow-control.md) for a while, and then answers each call within its usual 4 s. The drill counted from when it had sent the call.

## Fix
If a connection has more calls open than the window that it was told, the checker sends a ping behind each frame. The answer to that shows that the frame has been read, and the 5 s of its calls run from then.
All other calls are timed from their sending as before, and so is one whose ping is not answered. The limit, the calls and their timing are unchanged. The bound of 10 s on a wait still runs from the first sending.

If a node stops reading in the middle of a frame, the calls before that point are timed from too late. That is the one case in which the check asks for less than the promise.

## Runs
These were on a busy machine, with a release build of 368b123.

- `a_home_is_flooded` was run twice, and P42 held in both. In the first, the slowest answer on the shared connection came 4.05 s after its reading, as on the others.
- **That first run broke the bound on waits:** one call of a client that ignores `after_ms` took 10.46 s. In the second the longest took 9.46 s, and on a quiet machine at c191fe7, 8.79 s. The cause was not looked for.
- `a_shard_is_flooded` was run once and held. It reached overload: 1,046 calls were turned away. Its size still comes from a short timing, so it may not do so every time.

## A second opinion
By reading, the check is as strict as the promise, but for the one case named above. The old one asked for more than the protocol does. Only a connection with more open calls than its window is timed from a ping's answer, and
a ping can't be read before the frame ahead of it. A node can't gain by leaving it unanswered, nor by reading slowly for long, since the 10 s still run from the sending. The pings are the only addition to the load.

## A flood that falls short
In the outside check of 82a6175 no answer was late, and the longest wait was 7.2 s. But the drill failed its demand that "calls were turned away, and others sent behind them", which counts only the heedful clients.
The flood turned away 368 calls of six other manners and none of theirs, and only one call was sent behind a refusal. Its 2.5 s of open work, sized from a short timing, stood in the queue for 2.3 s at p50, which is
under the 3 s at which calls are declined. So whether a given manner is refused seems to be left to chance. The drill was not run again, and has not been mended.
It was run once more at 52a101c, unchanged, and held in all 302,270 cases.
It held at d4520ec1 too, and fell short again at b92a17b9, where 661 calls of five other manners were turned away. It held at fb0bbe97.

## A surge after the flood was tried, and undone
At f931de4a the drill fell short in the same way again: 1,203 calls of seven other manners were turned away, and no heedful one. Nothing promises that a given client is refused, so that shows no breach, but the run has not passed.

A deep flood of 5 s was added after the bearable one, with only heedful and pushy clients, so that both were sure to be refused. A second model found that less strict: a pass no longer showed that a heedful client
*which was refused* waits under 10 s. So the drill is as it was. Both floods were run once with the surge, on a machine with twice as many busy threads as cores, and broke the bound on waits before it began, with 12.3 and 10.03 s.
They were served at half the rate by which they had been sized, so they had about 5 s of work open.

## A third opinion
By reading, the limit is still 5 s, and a connection within its window is timed from the sending, which is stricter than P42. The check asks for less than P42 only on a connection beyond its window: in the case named above, and by the time
for which the ping's answer is under way. It has never timed pings. A node that leaves them unanswered for a second only loses its connection, which the floods count as a breach and other runs do not.
