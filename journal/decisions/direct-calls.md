# Direct calls

2027-01-01 · events · replaced by [One path for every call](one-path-for-calls.md)

## The problem
With the engine's share of a trade down to about 5 µs on a real node, the profile showed as much again between the socket and the engine. A call
that a lane read, ran and answered itself still went the way of one for another machine. It got a slot among the open calls, a place in its client's
pipeline, a timer and an envelope, was copied for the engine, and went through the fair queue, which was nearly always empty.

## The options
**One cheaper path for all calls.** This was tried first, because two paths are two things to get right. The request became shared between the
gateway and the engine instead of copied. That stayed, but the rest of the cost is the bookkeeping that forwarding, resending and ordering need,
and no call that might be forwarded can do without it.

**A second path that handles every case itself.** Moves, lost terms, declining, timeouts and handovers would each have been written twice.

**A second path that handles one case, and gives up on all others.** This was chosen. A direct call is a few numbers and its bytes at the end of
a list. If it is answered in its turn and in good time, that is all. If anything else happens to it or to its client, it is *opened*: it becomes
an ordinary call that has been sent once. So the direct path has no failure handling at all.

In the engine, calls now wait in a plain list for as long as they will start within a moment, and enter the fair queue only after that. A lane reads
a whole period's calls at once, so without this nearly every call would have queued for a turn or two.

## Numbers
Five one-core nodes on four processors of a rented machine, with 200,000 trades a second offered. These are single runs on a noisy machine.

| build | answered a second | µs for each |
| --- | --- | --- |
| 9d8fa1b, before this round's data path | 139,000 | 28.4 |
| the numbered log, page images, one loop for each lane | 200,000 | 18.4 |
| the same with direct calls | 200,000 | 17.4 |

## What was guessed wrong
- **The gain is 1 µs, where 3 were expected.** What is left is spread thin: no function of Loom's own has over 2% of the time, while writing the log has 15% and copying memory 6%.
- A client that always has a call open never came back to the direct path after one unusual call, since each new call had to follow an open one.
  A direct call may now follow an open call that went to the same shard in an earlier turn.
- The plain list let a call that had already waited at another node wait again behind fresh ones. A script about waits caught it. Such a
  latecomer now sends the list into the queue, which orders by age.
- Behind a queue every call is slow, and explaining them all took the time that would have emptied the queue. Explanations are now rationed there.
- **Thousands of seeds passed without answering one call directly.** The simulator counted every call as slow, in order to check its
  explanation, and a slow call is opened. It came out only when a script asked for the number of direct calls and got zero. Half the seeds now use
  a real threshold. A fast path needs a test that it is taken.
