# One loop for each lane

2027-01-01 · nodes and the cluster · current

[`docs/scheduling.md`](../../docs/internals/flow-control.md) says how it works. This is why.

## The problem

A lane slept for up to a millisecond between turns, deaf to acknowledgements, and kept each batch open for 5 ms times its CPU share.
A turn had no overall limit, and a released reply waited for all of it. On a node of eight lanes, seven calls in eight crossed to
another lane and back, and so did seven Raft packets in eight, at both ends. A commit could meet ten lanes, each asleep or in mid-turn.

## How it was measured

One virtual machine of 8 cores ran the nodes on five or six of them and the runner on the rest, for 14 to 16 s a run, unchecked. Switches in one
build chose between the options. **Its host was noisy.** The same run, made twice, had medians of 5 and 23 ms near saturation.
So a single pair of runs is weak evidence, and nothing here gives a capacity.
*Before* is an earlier build that also lacks windows and page images, so rows that compare with it do not isolate this change.

The first finding shaped the rest: at 20,000 trades a second the five nodes used 3.2 cores, and an eighth of that was events. We estimate that **a batch costs about
a millisecond of CPU** over its five replicas there, in flushes, sends and wakeups with cold caches.

## The period

| period, within 2 and 5 ms | 1,875 events/s a node: median, p99 ms; µs an event | trades at 150,000/s, µs |
| --- | --- | --- |
| before; two runs | 5.1, 12.9; 196 and 3.1, 7.1; 168 | |
| one commit time | 3.7, 9.1; 197 | 27.7 |
| **two commit times;** two runs | 2.9, 5.2; 154 and 2.6, 4.8; 130 | 25.7; 26.0 |
| the same, reading clients whenever they send | 3.9, 8.8; 165 | |

We began with one commit time plus the lane's queueing delay, and needed no estimate of that: the period simply does not end while calls
are unread or queued. But a lane that is two thirds busy has little delay, and went on sealing every 2 ms. Fixing the period at 5 ms
took a trade from 29 to 23.5 µs at 120,000 a second, in one run. Commits slow down as soon as any of the five lanes is busy, so twice the commit
time reaches 5 ms early enough, and stays near 2 ms when idle.

We expected the median at light load to rise by a millisecond. It did not, even at 190 events/s a node (2.6 ms before, 1.7 after).

A client with one call at a time would have been held to 500 calls a second by the period, for nothing. Hence the rule for a lone call.

**Sealing on a grid,** so that all lanes of a node or of the cluster share their flushes, was built and dropped. It cost 36.7 and 35.0 µs against 35.9, and in
another pair 28.7 against 27.4, with no steady gain in latency. Lanes that share cores then all want them at once. It may do better on separate machines.

**Early seals** for batches that other shards wait for, in a cut-down `convoy`, one run each:

| at most so many a second | `grant` across shards: median, p99 ms | µs an event |
| --- | --- | --- |
| before | 10.5, 25.3 | 178 |
| none | 12.9, 32.3 | 152 |
| **100** | 7.9, 24.1 | 162 |
| 1,000 | 8.8, 29.7 | 187 |

## Slices

Slices of 0.5 ms against 3 ms had a p99 of 40 against 93 ms in one pair of runs, of 688 against 36 in a second, and of 20 against 23 in a third.
The second showed a real mistake. The engine's slice was shorter than what one read brought, so the rest of every read went
through the queue, which is dearer and narrows windows. Now the read itself stops after a slice, the engine has room for two, and a lane
reads ahead of its engines only after 20 ms of being behind.

Finishing before starting made no difference that this machine could show (p99 64 ms without, 67 and 75 with). It is kept since it costs no CPU that we
could measure (25.6 µs against 25.7), and without it every acknowledgement on a busy lane waits for a slice.

Moves used to earn chunks by the length of a turn. They now get a slice, or half of the lane if turns are longer. Sweeps were already paced by
what is due, and repair by its own rate, and both are unchanged.

## Handing a connection over

| | how | why not |
| --- | --- | --- |
| a port for each lane | the first prototype | Operators want one port. |
| move the open calls too | the new lane sends them again | No pause. But each would run twice as far as its retry record, could no longer be declined, and the gateway would have to keep enough to repeat it. |
| move the socket, forward the late replies | the new lane holds back clients with calls at the old one | Two lanes would share one connection's order and window. |
| **stop reading until nothing is open** | | It pauses the connection for a commit, once. |

Only the last was built. Its danger is a call that is waiting for a dead shard, behind which the connection's other clients would stand. So the pause
ends when the oldest open call is 100 ms old. The price is that a shared connection which always has such a call stays where it is.

The thresholds are reasoned, not tuned: 4,000 calls a second for a connection of a lane's own, which is four calls in a frame of a millisecond, and a lead of
two to one for a handover. The simulator also hands a connection over after one message in 40, whatever its state.

## Links

Five nodes of four lanes on six cores, at 40,000 trades a second:

| | median ms | p99 ms | µs an event |
| --- | --- | --- | --- |
| before | 10.9 | 54.8 | 116 |
| Raft on the common link; two runs | 5.4; 4.9 | 11.9; 14.2 | 80; 97 |
| **a link for each lane;** three runs | 4.6; 3.0; 4.6 | 10.9; 7.0; 9.6 | 74; 67; 97 |

We had also meant to write entries from shared bytes. Framing them took 0.2% of a full node's time, and building their packets 1%, so that was not built.

## What is left

On full nodes of one lane, sending and receiving took 4.4% of the CPU, sleeping and polling under 1%, and polling the replicas 4%. The log's thread took 21%.
With JSON and TLS a trade cost 26 µs, of which JSON's code was 12.6% and TLS's 3.8%.

With 18,000 sockets that each watch their room, half of all time is the kernel writing one output to one socket. Our runner could not keep up with that on three cores, so
there is no latency to report.

A turn still encodes all the replies and outputs that its commits release, so an output to a crowd makes one long step. Writing them is spread over turns. And each turn polls every replica
of the lane twice, which will matter more with more shards.
