# Waits in a saturated cluster

2027-01-01 · flow control · replaced by [Windows, and one queue](windows.md)

**The problem.** On 20 one-core machines, a kill during the festival made events wait 27 s. We had put it down to the
kill, and to chains of travels. Both were wrong. Eight nodes on four cores, with 12,000 players and a festival that
brings the load to 185,000 events/s, also reached 27 s, and passed 10 s several seconds *before* the kill. And the runner
never has two travels of one player open.

All figures are from one machine at a load average of 20 to over 100, one run each. The same build varied by 10 s in its
longest wait from run to run, so only large differences mean anything.

## A wrong guess first
A bounced call goes alone, so we expected that one bounce made a line of 256 calls crawl. We wrote the fix, and counted:
there were 10 to 50 bounces a second, and the longest wait did not fall (20 and 23 s). The fix was dropped.

## What a trace showed
Each job noted what it waited for, and printed that if it took over 2.5 s. Queues were not the trouble: calls spent
0.2 to 0.4 s there. They waited *inside* the engine, 50,000 a second behind their clients' `look`s and travels.

1. **A commit took 80 to 90 ms.** It needs four or five turns of busy lanes, and each turn ran all that its budgets allowed.
   An intent lives for two commits, and a `look` conflicts with every traveller's addition to the room's counters.
2. **So about half of all attempts were thrown away.** They had 100 ms from their first answer, and the second took longer.
   Some were aborted with all their answers in, while they waited to be run.
3. **Readers waited for claims that they could not harm.** A traveller whose gold had changed protects what it read until its
   next answer comes. That stopped `look`s too, whose own claims stopped other travellers: a convoy from room to room.
4. **An old reader could be left without a claim.** A page had room for 32, whoever held them. One `look` was passed 21 times.
5. **Every retry went to the back** of its queue, however long the call had waited. This mattered in `overload.toml`.

## What changed
1. A shard whose queues have lasted 100 ms takes turns of about a quarter of the size. Jobs that wait for locks or answers
   go first; those that only waited for their client's previous event have a budget of their own, oldest first.
2. The limits on locks and claims are six of the shard's own commits, if that is more than 100 ms. We did not use the time
   that answers take, since one lossy node would then lengthen everybody's holds.
3. A firm claim stops only writers.
4. On a crowded page a claim is left out only if an older one stands for the same thing.
5. Queues are ordered by `at`. A client can lie about that, and so gain up to 10 s on others *in the part of the service
   that goes by age*. The gateway's own clock can't be lied to, but starts again at each retry, which is the case that matters.

| 185,000 events/s offered, with a kill | commit | longest wait |
| --- | --- | --- |
| before, at low priority | 80 to 90 ms | 17.8 to 26.9 s, in three runs |
| changes 2 to 5, at low priority | 96 to 122 ms | 18.4 s |
| before, at the usual priority, checked | not measured | 16.1 s |
| all five, at the usual priority, checked; with a newer balancer too | not measured | 6.1 s |

| 277,000 offered | replies/s at the peak | commit | a blocked `look` | longest wait |
| --- | --- | --- | --- | --- |
| before | 121,000 to 170,000 | not measured | not measured | 25.1 s |
| all but the short turns | 131,000 to 147,000 | 52 to 79 ms | 275 to 444 ms | 25.7 s |
| all five | 139,000 to 161,000 | 37 to 50 ms | 99 to 171 ms | 19.5 s |

We had expected the fixes to locking to be enough, and short turns to cost throughput. Neither was so.

**The second table is what can't be fixed here.** There one room is offered 30,000 events/s on half a core, and its
2,000 players may have 256 calls open each. The last run had 127,000 calls open at one node, besides those that its
clients were about to send again, and a node ran some 20,000 a second.

## The whole cluster overloaded
`overload.toml --rate-scale 2 --max-open 16 --no-check`, five nodes on five cores, had waits of 19 to 29 s ([before](overload.md)).

| | replies/s in each 10 s of overload, thousands | longest wait | p99 after the end |
| --- | --- | --- | --- |
| the five changes | 196, 223, 183, 169, 210, 196 | 10.8 s | 23 ms in the ninth second |
| and a repeat keeps its own age | 241, 202, 185, 175, 166, 132 | 5.6 s | 71 ms in the sixth second |
| the same again | 212, 218, 190, 188, 159, 159 | 7.9 s | 93 ms in the ninth second |

In the first, the p99 jumped from 3.8 to 8.7 s as one node's queue passed the gateway's 4 s. A call joins its client's last
queued call, so a repeat went behind the *first copy of a later call*, and did its waiting twice. That was found by
reading, and has no scripted test. No leader changed in the first or the third run; the second was not looked at.

**Still missed:** the worst window had 76%, 55% and 73% of the best one's replies. Builds shared the cores (the nodes got 4.4,
3.6 and 4.2 of 5), so how much of that is Loom's is not known. Nor is the p99 back within 5 s: the fullest node needs that
long for the calls that are open. Memory peaked at 6.6 to 7.4 GB.

## A flood
With queues ordered by age, we first let calls of over 3 s into a flooded queue, so that bad luck could not add up their
pauses. **That made it worse:** with 250,000 clients nearly every call is that old, the queue outgrew the gateway's 4 s,
and calls were queued two and three times.

Now a flooded home refuses what was sent over 2 s after the calls that it is serving, and says in `after_ms` when the
call's turn will be near. It needs no estimate of its own speed, and a call is refused about once.

| `region-flood.toml` | grants/s while flooded | longest wait | p99 of play, by window |
| --- | --- | --- | --- |
| old calls are let in | 18,000 to 46,000 | 22.8 s | 48 to 114 ms |
| told when to come back | 52,000 to 72,000 | 6.2 s | 23 to 121 ms |
| the same, checked, its node getting half a core | 11,000 to 35,000 | 21.1 s | 145 to 422 ms |
| back to back for 42 s: before all this | 40,000 to 48,000 | 25.0 s | 54 to 141 ms |
| and now, with the limit below | 62,000 to 69,000 | 9.8 s | 18 to 110 ms |

**We broke something on the way.** With all eight nodes held to one core, the old code limped through the flood with one
change of leader. The new code had 37, and left 440,000 events unanswered. Calls used to be refused as `overloaded` after
3 s; now the gateway timed them out as `unavailable`, on which clients try other nodes, and the flood came in over every
link. The gateway now says `overloaded` while its answers are merely slow, and a flooded queue is kept to 3 s of its
home's service, or 32,768 calls. That limit alone did not help. With both there was one change of leader again, and every event was
answered: at 15,000 a second and after up to 52 s, which is still worse than the old code's 21,000 and 42 s.

**Still missed:** the rooms' p99 is over 25 ms as a flood begins. Goodput does not fall while the flood grows, but is well
under the 115,000/s once seen with no queue at all; the profile is flat, with the tables of open calls at its top. Where the region
runs under about 35,000 grants/s, its 250,000 clients wait over 10 s.

## The ordinary path
`trade.toml --rate-scale 0.5 --seconds 22` took 22.0 µs an event before and 22.9 with short turns for every queue, which is
why bursts now keep long ones. A second pair, on a busier machine and with other changes too, took 23.5 and 20.3.

## A false `at` jumped the queue
Queues [no longer go by `at`](a-line-outside.md#what-else-it-mended). They did then. A client chooses it, and that could gain it 10 s. The outside witness kept a home busy with backdated
calls, and honest ones there waited 11.5 s. The gain is now 4.5 s at most, which still covers a call that comes again after its gateway
gave up; they then waited 6.1 and 7.3 s. We had bounded what a liar gains, and not added it to the others' waits.

## An operator's move waited for a probation
`happenings.toml` failed once: a move stayed open for 2 s, until the node that had been asked was killed. We kept no logs, but a node that has failed twice waits 6 s
before it leads again, and a script showed a move to it waiting 5.7 s. Such a move now ends the probation.
