# Testing every placement

2027-01-01 · testing and measuring · current

## The problem
A review found [five handlers whose answers depended on placement](same-answers-in-every-placement.md). No test could have
shown them to an author, because the test kit had one shard. The simulator's grove does cross shards, but its judge is a
model written by hand, so it used only what that model could predict: no random numbers, no searches, no long loops.

## A shard for each context
A context must be apart in the event that creates it, and nobody knows beforehand which paths an event will use.

1. **Move each context after the event that created it.** It needs no change to the engine, but the creating event, and
   the first call to the new child, would never cross shards. Rejected on paper.
2. **Run the event to find its paths, undo it, move them, and run it again.** The kit can't undo a commit, and a loop that
   creates n children would be run n times. Rejected on paper.
3. **Compute the map from the path.** Wide reads and backups list a map's entries, so they would need a second way to
   find shards, which no cluster runs. Rejected on paper.
4. **Give a subtree away when its first page would be loaded.** It has no pages yet, so the move is two changes to real
   maps. This was built. The engine has one hook for it, on the cold path that loads a page.

The same calls must also give the same random numbers, and follow-ups from different senders the same order, or a test
would pass in one layout and fail in another for no fault of its own. So the kit runs one event at a time. It holds
follow-ups back and sorts them, lets one timer fire at a time, and draws a new seed whenever an event ends. Deriving the
seed from the call's id would have needed no hook, but a player could then choose a `seq` that rolls well. The price is
that the kit never shows two events in conflict. The simulator does.

An engine asks for a turn every second, to forget old records. Idle shards get no turns, and make up for at most 128 when
they are next used.

| contexts, each on its own shard (dev profile, a busy machine, one run) | creating them in one event | reading all at once | a day passes | peak memory |
| --- | --- | --- | --- | --- |
| 3,000 | 0.7 s | 0.3 s | 2 µs | 56 MB |
| 30,000 | 4.3 s | 3.1 s | 9 µs | 464 MB |

## Generated handlers
The judge is the same interpreter on one shard, where a call is a plain call, so there is no model to keep up. To judge a
cluster in that way, the replay needs each event's time and seed. A rejection can't carry them, and each leader that runs
an event draws its own. So the simulated application notes those of every run, and the replay accepts whichever gives the
client's answer. Timers and follow-ups are left out there, since no client learns their stamps.

Can it fail? It ran first before `Some(())` had been mended, and both forms found that within their first ten seeds. Three
bugs were then planted by hand.

| bug | caught by |
| --- | --- |
| a remembered answer ignores earlier draws | 3 of 40 seeds of `--layouts` |
| a provisional answer is taken for final | 1 of 100 seeds of the cluster |
| a call does not wait for an unanswered one above it | none of 40. It only wastes a call: the run that counts has every answer |

One check was wrong at first. It demanded outputs in stamp order, and 9 of 831 seeds failed. The protocol promises that order
only for events that conflict or are one client's, and these programs can emit without conflicting. It now demands each
event's own outputs, and each client's order. The grove checks the order of conflicts.

## What was found
After the engine's rewrite, the seeds found no difference: 10,000 runs of `--layouts` (9,000 different seeds), and over 4,000
of the cluster. All three faults below came from reading the new code, and each has a test that failed before its fix.
The seeds miss the last two because their load ends, and a starving event then gets through.

- **A trial starved.** An event that has timed out makes a trial run, which protects no reads. If it passes a value that
  others keep changing to its first call, every run makes a new first call, and the trial never ends. A trial that has
  to start over now ends, and the real attempt protects its reads. Ignoring the arguments of a trial's calls would also
  have ended it, but other arguments can lead to another shard, and finding a silent one is what a trial is for.
- **A callee's long sequence starved.** A job protects its reads only after one has changed, and it then had to make all
  its calls again without any of them counting as progress. A callee starts unprotected in each attempt. So a sequence of
  8 s, under a value that changed every 5 s, never ended. Progress is now counted afresh when protection begins, which
  happens once in a job.
- **A search in batches ran far ahead.** Every item of an `at_once` could guess anew that a context exists, even after the
  run had guessed. A search among 25 names, ten at a time, looked at 40,991 before the limit on calls stopped it. Now
  only the items of one `at_once` share the run's one guess.

## What is left
If one call to another shard takes an event past two limits, the message may name the other limit than it would on one
shard. The code is `handler_failed` in both. This comes from reading; the programs pass one limit at a time. It [has since been mended](../bugs/d23c3c46-K30-two-limits-in-one-call.md).
