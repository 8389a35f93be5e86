# Windows, and one queue

2027-01-01 · flow control · current

[`docs/overload.md`](../../docs/internals/flow-control.md) describes the result. This is how it came about.

## The problem

At the whole peak on 112 cores, losing one machine while a festival rose took p99 from 70 ms to over 80 s, and it never came back. Six
nodes on one machine did the same when they lost two at 70% of their capacity. Overload was then controlled by [refusing calls](a-line-outside.md)
once a queue held 1.8 s of work, and no event was ever given up.

A throw-away prototype tried the remedies one at a time, on that loss of two nodes. These are its figures, for the worst 10 s:

| | p99 | recovers |
| --- | --- | --- |
| as it was | 39 to 75 s | no |
| without the refusals | 84 s | no |
| one fair queue | 51 s | no |
| the queue and windows | 30 s | no |
| the queue, windows, and giving up after 1 s | 2.1 s | yes |

So windows alone only move the backlog to the clients. With a million players, a window of one call each still left a p99 of 4.9 s, and a fixed window for
each shared connection gave 95 ms.

## One number from the shard

| option | why not, or why |
| --- | --- |
| Each connection finds its window from its own delays, as TCP does | Connections keep the shares that they happen to have, or tend to equal ones. A tenth of the clients on connections of their own would get half. |
| A connection's window is its recent rate times 100 ms | It feeds on itself: whoever passes its window by a little gets a larger one. |
| The shard works it out from the number of clients that wait | It can't see the clients that a connection holds back, which in a crowd are nearly all. |
| **The shard regulates one allowance for each client, and a gateway multiplies it by a connection's clients** | Chosen. One signal gives both windows, and it is the same at every gateway. |

None but the last was built, so these are arguments and not measurements. The count of clients is a HyperLogLog of 128 bytes, since a set of a million
names is what the gateway must not keep.

The prototype gave an idle client its calls in flight plus two. A gateway can't see the calls that are on the network, so a client 100 ms away would be held
back on an idle cluster. An idle window is therefore wide, and the first burst is met by declining.

## What went wrong

These runs were on a machine whose other cores had a load average of 15 to over 100. An event cost 33 to 74 µs, and the runner lagged
throughout. Each is one run, so only large differences mean anything.

- **The first `lose-two` had a p99 of 7 to 9 s, and 88% of the slowest events' time was unattributed.** We guessed that a connection's window was flapping. It was the mean over
  one period's replies, which can all come from one batch of one shard. Weighing the shards over half a second brought p99 to between 2.5 and 6 s, and 65% stayed unattributed.
- **The rest was in the sockets.** A trace of the gateway showed a wide window and only 3,000 open calls. The lane read 96 KB in each turn, and with several shards
  its turns were so long that it read no faster than it served. So no shard saw the queue. Now the budget grows with the length of the turn, up to fourfold. The next run had a p99
  of 1.7 to 3.5 s, and no unattributed time among its largest causes.
- **Five events in that run still waited for over 10 s.** They had been in flight at the kill, so we think that they could not be given up, and were declined again and again. A call that has
  sat out its pause now counts as a second old. **That was not the main cause:** the next run had 648 such events, and one of 21 s. Its report put half of their time in the runner's own line for
  a full connection, where a resent call went to the back, behind clients whose events expire. In all three clients, a call that is in doubt now goes first. The longest wait fell to 5.1 s.
- **The first queue ordered calls by their arrival at the shard.** A script caught that a call which had waited elsewhere then waits twice. Such latecomers now go into a small heap beside
  their unit's list.
- **The timed resends had hidden a fault.** A waiting call kept only four of its sendings, and dropped the others without a word. Once nothing was sent again after a second, the test that races
  a call at five nodes waited 4 s in each round. Every sending now gets a response.

## What it does

Six nodes had a core each, and the runner two. The scenarios were shortened, and balancing was off, since it scattered rooms during the set-up. Two cores can't offer ten times the
capacity, so the floods were of 600,000 events/s, and their latencies include seconds of the runner's own lag. Latencies leave out what was given up. **None of this is the measurement on a quiet machine that is still owed.**

| run | replies/s while full | given up | also |
| --- | --- | --- | --- |
| the capacity: a flood with `--max-open 1` | 150,000 to 220,000 | | |
| `flood-long`, for 14 s | 155,000 to 222,000 | 61% | At most 1.6 GB. p99 was back at 52 ms 4 s after the end. |
| the same, and a tenth ignore their windows | 122,000 to 209,000 | 63% | Every check passed, with a longest wait of 9.7 s. The report does not tell the two kinds of client apart. |
| `flood-crowd`, for 11 s | 138,000 to 186,000 | 61% | At most 2.0 GB. Only 5,133 calls were declined, so the connections' windows did the work. |
| `lose-two` at 105,000/s, for 20 s | 61,000 to 87,000 | 17% | p99 of 1.6 to 2.9 s in the outage, and no wait over 5.1 s. Next to nothing was given up from 17 s after the return, but p99 was still over 500 ms. Only `bystanders` failed. |
| `hot-room`, with an earlier build | 24,000 in the room | 90% of the flood | None of the neighbours' events was given up. Their p99 was 91 to 102 ms, while that of all other play was 59 to 81. |

## A failover that looked like an overload

With windows in, the kill of one node in `failures` cost up to 1.1 s instead of 60 ms, although the new leader served after 21 ms. The report showed calls declined with
`too many calls are waiting`, and their clients sitting out pauses. A new leader's first calls read their pages from the store. Their cost was then expected of every call in a
short backlog, and so the shard forecast over a second of work.

| option | why not |
| --- | --- |
| Keep the measured costs for the lane, across terms | A node that has just restarted has none, and takes its shard back. |
| Never believe more than the time for which the queue has stood | It was built first. A warm shard then no longer declines a burst of slow events at once, and three tests said so. |
| The same, but only while pages are being read | Chosen. |

The longest wait after the kill, with seven nodes on one rented machine of eight cores, was 1,111, 256, 543 and 62 ms before, with calls declined in the first and third run. It was 234, 319 and 263 after,
and 188 and 174 with the second option, and no call was declined. **What is left is still over the goal of 150 ms.** It is the new leader reading a crowded room's 2,000 players one by one.
Nothing warms a successor's pages yet.

## Not done

- **A lane's own shard does not come before one that it has taken over.** They share the core, so events that need no dead node wait too, and `bystanders` fails in `lose-two`.
- **Jobs that have started are neither counted nor declined.** Events across shards that all want one cell can still wait for over 10 s.
- **A lane that is full only of reading or forwarding has no allowance of its own.** Its wait is in the sockets, where TCP bounds it.
- **The balancer does not see what clients hold back.**
- **Every call that takes over 250 ms is still explained,** at some microseconds each, so a lane whose calls all wait that long is somewhat slower. Connections' windows keep most floods below that.
