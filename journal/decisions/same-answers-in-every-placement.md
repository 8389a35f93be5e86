# An event gives the same answer wherever its contexts live

2027-01-01 · events · current

## The problem
A review ran the same handlers with a child on its owner's node and on another, and got different answers.

| handler | together | apart | cause |
| --- | --- | --- | --- |
| rolls a die twice | two numbers | the same number | The second call looked like the first, and got its remembered answer. |
| searches for a free name with `cx.owned` | 3 | the node restarted itself | Every question was guessed to be answered yes, so the search never ended. |
| calls a child 500 times | 10 ms | 7.4 s | Each call waited for a commit, and each run compared lists that grew with the loop. |
| calls it 2,000 times | 10 ms | no outcome | An attempt had at most 3.2 s, however well it was getting on. |
| uses a `Ref` after deleting its context | wrote to the dead page | `no_such_context` | Only a call from another shard checked. |

Reading the code showed more of the same class. `EVENT_STEPS` and `EVENT_BYTES` counted one shard, so a large event passed
them together and kept them apart. Read locks and arguments counted nowhere, so either could outgrow a packet. The
encoding's part in this has an entry of its own.

## Long sequences of calls
1. **Bring the pages to the event** after a few rounds, and run it there. A loop over one child would then take one
   round trip. But a loop over many children would still take one each, and whole pages would have to be locked and
   shipped. It is a second protocol. Rejected on paper.
2. **Keep the handler suspended,** on a stack of its own, so that it is not run again. That ends the atomic run, on
   which [the whole design](run-again-instead-of-waiting.md) rests. Rejected on paper.
3. **Make a round cheap, and bound the number of rounds in every placement.** This was built, in four parts.
   - A deadline counts from the attempt's latest progress. Its purpose is to find a silent shard, and a long event is not
     one. Progress means that a run had more answers in a row than any before it, so an event that keeps starting over
     earns no time. A branch that gets on tells its caller so.
   - From the second round on, a call is answered *provisionally* before its intent commits, and again afterwards. A run
     may go on from a provisional answer, but can't end on one. An event of one round, as all of Emberfall's are, sends
     no extra message.
   - A remembered answer is found by a sum of random tokens that stands for the earlier calls, and not by comparing lists
     of intents. A run is then linear in its calls, and the event quadratic. It was cubic.
   - A call that returns nothing does not suspend its caller. Without that, a loop that creates 50,000 children would
     count as a sequence of 50,000, and no limit that can be kept across shards would allow it.

| on five real nodes, one run each, on a busy machine | before | after |
| --- | --- | --- |
| 500 calls to a child on another node | 7.4 s | 0.59 s |
| 2,000 calls | no outcome in 48 s | 6.9 s and 7.2 s |

The four parts were not measured apart. The profile of the longer loop is flat: the caller runs again, and the callee
replays the earlier intents. We had guessed at 2 s for it. The cost is still quadratic, which is why
`CALLS_IN_SEQUENCE` is 4,096 and not more: such an event holds its locks for about half a minute, by extrapolation.

**The limit must also be passed on one shard,** or it would itself depend on placement. Counting all calls would not do,
since an audit makes 60,000 at once. So each run works out the longest sequence of calls of which each could wait for the
one before (`run/sequence.rs`). It has to track targets as well: the items of an `at_once` that all call one bank are a
sequence too. The price is that a loop which reads 5,000 local children one by one, and used to work, now fails and names
the limit. It would have stopped working on the day that those children moved.

### What counting sequences cost
A flood of audits of 3,000 rooms fell from about 1,100 calls a second to about 670. Each call to a room hashed its whole path twice, a byte at a time, and
the table of where calls ended was shrunk after every run and grown again in the next. It now uses a quick keyed hash, and keeps its room.

| an audit on one core, in three alternating runs on a busy machine | µs a room, in the best round of each |
| --- | --- |
| 9d8fa1b | 0.19, 0.26, 0.23 |
| with the counting as it was | 0.51, 0.61, 0.54 |
| with the cheaper counting | 0.33, 0.35, 0.33 |

The largest item left in the profile was the wait for the index of pages, which since 9d8fa1b comes after a SipHash of the child's path. With the cheaper counting alone
the flood was served at 668 calls a second, in one run while the machine was overloaded. With pages that find their children without their paths as well, it was 1,059, on a quieter one.

`convoy` had seemed to cost 124 to 130 µs an event against 86 to 119. After both changes, two alternating pairs of 20 s gave 83.5 and 84.1, against 80.5 and 95.7 for 9d8fa1b.
So no difference is left to see, and whether there was one is not known.

## Random numbers
One stream for the event can't be kept, since calls that travel together would have to know how many numbers each will
draw. A stream for each *call*, seeded by its position, makes every later call a new one when a run adds an earlier call.
So each *context* has a stream, and the counts of what was drawn travel with calls and answers. They cost nothing in an
event that draws none. We first meant to treat a draw as a write, which would have needed no new field. But an error undoes
writes, so `while child.try_luck().is_err() {}` would have drawn one number for ever.

## Limits
A call's answer now says what it has spent, and the caller adds that before it looks at the result. Writes that an error
undid still count. Otherwise a callee could pass the limit in the middle of a local call, and return under it from a remote
one. Arguments and results are measured in a local call too, by a serializer that writes nothing. Long keys and paths
count as several steps, which bounds an intent's locks.

## Found on the way
A branch replayed all the effects of the earlier intents that it was told of, also those outside its own subtree. One of
those could rest on an intent that it had not been told of. Undoing a change of owner that was replayed without the
deletion before it would have cleared a resident page. This was found by reading, and not reproduced. A branch now replays
only what lies in its subtree.
