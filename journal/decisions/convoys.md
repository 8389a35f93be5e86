# A convoy that fed itself

2027-01-01 · events · current

## The problem
The first run of `convoy.toml`, on a machine with a load average of 85, collapsed once travellers began to pass through
the hot room. Waits reached 45 s, and with all new load stopped the backlog took minutes to drain. No answer was wrong.
22% of all CPU went to comparing locks.

## Causes
Each made the next worse.

1. **A page's locks were a list.** We had assumed a handful of intents at a time. That is rate times latency, so when
   commits slowed there were hundreds, every access of every event read them all, and commits slowed more. Locks are
   now indexed by cell and by kind, so an addition never looks at other additions.
2. **Every attempt gave up after 100 ms,** made a trial, and tried again: three times the work, just when there was none
   to spare. The limit exists so that an event waiting for a dead shard holds nobody up. But an attempt that has had no
   answer yet holds nothing. It now waits on, and the 100 ms run from its first answer.
3. **A wide read stopped writes on the first shard while it drained the last,** for a commit or two, though only events
   across shards needed draining. Now every shard drains first, and writes stop for one round trip.
4. **`look` starved.** Places in a page's queue were limited to 48, and waiting travellers took them all. After the first
   three fixes, `look` had a p99 of 1,655 ms against 340 ms for its room, on the same busy machine. Local events now have
   places of their own, and keep them when they run again.

## Result
The fixes went in together, so their shares are not known. On a quiet machine, at c8c10b6 (`emberfall play
scenarios/convoy.toml --seconds 40`, one run), the worst window's p99 was 6.8 ms for play, 11.6 ms for the hot room
(22 ms for its `look`), 9.0 ms for grants, 23 ms for travel into the room, and 30 ms for sweeps.

The version before the fixes was never run on a quiet machine, and may well have passed there. A machine that is too
busy turned out to be a good test of what happens when commits are slow.
