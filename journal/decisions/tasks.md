# Calls to the outside

2027-01-01 · authors and clients · current

## The problem

Handlers do no I/O, and nothing said what to do instead. Somebody who wrote a game with payments, as a new user would, ended
up with an outbox context and a worker process with a server's token. That was a second service to deploy, and its leases and
dead letters were still to write. An event must be able to start a call to the outside, and get its result exactly once.

None of the options below was built twice and compared. They were chosen by argument, and the numbers at the end are of the one
that was built.

## Where a task is stored

| option | for | against |
| --- | --- | --- |
| A follow-up to a built-in worker context | Delivery, retry records and dead letters exist. | One queue keeps order, so one slow call holds up the rest, and the result needs a second follow-up with a record of its own. |
| A timer whose method is the call | The timer index finds it, and stores its pauses. | Each failure is a logged write, when a provider's outage makes every task fail at once. Nothing limits concurrency. |
| **A cell of the context** | It fails over, moves, changes owner and is backed up with no code of its own. The result's event removes it, and that is the whole of exactly-once. | It needs an index, and the leader keeps an entry for each in memory. |

The cell says only what the task needs next. Failures and pauses are not logged, so a new leader tries everything at once, within the
limit on concurrency. Only the deadline is counted from a stored time.

**Every change to the cell is an event,** even parking. Follow-ups write their cells directly, but those belong to the address. A task's cell
is part of the context, so an unresolved change of owner may hold a copy of it. A direct discard would be undone by that copy, and a
direct retry lost. An event waits for the lock.

## A result is stored before it is handled

Handling a result at once would save a write and a commit. But a handler that never returns is quarantined by a fingerprint of its
arguments. If its result were lost with its node, the next leader would call the outside again, might get other bytes, and would hang too,
and so on round the cluster. So the result commits first. It then also follows a move, and waits for a new build without another call.

## Where a parked task lives

Dead letters have a count, an index and a command already, so the first plan was to make a parked task one. But a dead letter stays at
its address, and a forwarding address lapses. A payment that is retried the next day, for a player who has travelled, would
have found nobody, or a namesake. So a parked task stays in its context, and only a deletion leaves it at the address. `retry --from`
passes over those, for the same reason.

The price is that the count is not logged. A new leader loads each context in the index, a few in each turn, and says that its
listing is missing until it has.

## The limit is for the node

A provider cares how many calls it gets, and not how many shards a node leads. Dividing the limit among lanes would give a
single busy shard only its share. So each engine hands out up to the whole limit, with its contexts taking turns, and the node's
semaphore queues them in order. A try that its engine no longer wants leaves that queue without running.

## The name of a task

`cx.start(charge, order)` reads best, but needs `charge` to be a unit struct. The function could then no longer be called in a test, and any
`let charge = …` in its module would become a pattern. So the function stays, a type of the same name stands beside it, and the
call is `cx.start::<charge>(order)`. It does not compile unless the context has a method for the result.

## What was checked

- **3,000 seeds of the simulator's arcade passed,** with 1,473,403 commits, 96,009 moves, and 169,929 backups that were restored and judged. That was before the
  log's format changed, and 300 more passed after it. They found no bug.
- **Two planted bugs show that the check can fail.** A try that leaves before its event has committed was caught by 5 seeds of 24, and a task
  whose cell outlives its result by all 24.
- **On five real nodes,** a payment's node was killed between the provider's getting the request and its answer, and the context was then moved
  during the second try. The provider saw one key at least three times, and the player got one credit.

Neither throughput nor the cost to others was measured. By the code, an application without tasks pays for a few comparisons in each turn
and each event, and one read of an empty page when a
leader starts. It has no threads for them.
