# How the clients keep order and change node

2027-01-01 · authors and clients · current

**Problem.** A client may pipeline calls, and must never let a later one pass an earlier one whose outcome is open,
through retryable errors, dead nodes and `via` hints. None of the choices below was measured; they were reasoned, and
are pinned by tests against scripted nodes and real ones.

**Sending again.** One retryable error brings another for every call behind it, so a resend for each error would send
n² calls. Options:
1. Wait until every copy in flight is answered, then resend. No duplicates, but a slow neighbour delays the retry by
   up to 5 s, and it is not what the protocol says to do.
2. Count the copies of each call, and ignore errors for old ones. It hangs if a node answers two copies with one reply.
3. **Chosen:** the first error starts a wait (10 ms doubling to 200 ms, or `after_ms`), errors during it are ignored,
   and then everything unanswered goes again. A late error costs one needless round, which is harmless.

**Errors from an old connection are ignored**, final ones too. An error speaks only of one copy, and the copy on the
new connection may succeed. `ok` and `rejected` are taken from anywhere.

**`unauthorized` is not retried** with a fresh token, though that looks friendly. It is final, so the node does not
hold later calls behind it, and the retry would land after them. Instead tokens are renewed at half their life, and a
connection that can't get one closes, so that calls wait.

**A call can't be cancelled.** Giving up on call n would mean either skipping an open event or stalling the session for
good. Dropping the future only stops the waiting.

**Silence is counted in pings, not in time.** With a deadline, a paused process or a frozen tab wakes up and blames
every node at once. Browsers can't send WebSocket pings at all, so the protocol gained `{"op":"ping"}`. Its answer is
another `hello`, which needs no new message and corrects the clock of a laptop that has slept.

**A node that is cut off** from the others answers pings and refuses every call, so silence never finds it. After 2 s
of nothing but retryable errors, a session tries another node.

**Subscriptions** have no request id, so an answer can't be matched to one of two requests. The clients keep one
request open for a context, never withdraw it before its answer, and accept only the output number that they expect.
A slow reader is unsubscribed and later resumed from its place; blocking the socket would have stalled replies too.
