# A handler is run again, instead of waiting

2027-01-01 · events · current

## The problem
An event may call contexts on other shards, and must commit on all or none. The starting design had `async` handlers
that take field locks as they go. Working one event through on paper showed two faults in that.

- **A busy owner is limited by a lock, not by its core.** `grant` debits the region's treasury and credits a player
  elsewhere. If it touches the treasury first, it holds that lock across a remote commit of 3 to 5 ms: at most 200 to
  300 grants a second, where 5,000 are asked for. The author would have to know to write the lines in the other order.
- **A field read is a plain call, so it can't wait for a lock.** A handler that meets one after its remote call must
  start over. To keep it from starving it would then take its locks early, and so hold them across the remote call. That
  makes others start over and do the same: one collision could leave the region at 200 a second for good.

## Options
1. `async` handlers with locks as they go, and `async` field reads. Every `get` needs an `.await`, a type that owns its
   own kind needs boxed futures, and the first fault remains.
2. Ship the data to the coordinator and run everything there. An audit of the world would fetch 60,000 rooms.
3. Keep the future alive, and replay it against remembered answers only after a conflict. This mends the second fault,
   with two mechanisms.
4. **Always replay.** A remote call with no answer yet abandons the run; the next run finds the answer.

Only the fourth was built. The others were rejected on paper, so there are no numbers for them.

## Why the fourth
Once every run is atomic, the run that finishes *is* the event, and what it reads on its own shard needs no lock at
all. The coordinator holds nothing while it waits, whatever order the author wrote the lines in. Handlers become plain
functions. A local event pays for none of it: it records no reads, and looks at locks only on a page that has some.

An answer is remembered by its target, method, arguments and the attempt's earlier effects beneath that target. If a
run calls differently, because something that it read has changed, it just makes a new call, and from then on it
protects its reads so that it can't be made to do so for ever.

## What it costs
- A run is abandoned by unwinding, so Loom needs `panic = "unwind"`. It needs that anyway, to contain a panic.
- A handler that makes n remote calls one after another runs n + 1 times.
- A call that comes back to the caller's shard can't see the caller's unfinished writes. When the map shows that this
  could happen, the caller reaches that whole subtree by calls, which do see each other.

## What was wrong at first
- A trial (the lockless run that an event makes after it has timed out) waited for every conflicting intent, but had no
  place in the queue. In a room that travellers never stop entering it would have starved. It now waits only for the
  intents that were there when it began. Found by reading, not by a test.
- Asking whether a far room exists cost a commit round of its own before the call to it. The question is now assumed
  to be answered yes, so both leave in one packet, and the run that counts has the true answer. Guessing every time
  made a search endless, so [a run now guesses once](same-answers-in-every-placement.md).
