# A line outside the door

2027-01-01 · flow control · replaced by [Windows, and one queue](windows.md)

**The problem.** At the whole peak on 64 and 80 cores, [saturated machines ran a quarter of what they could](../runs/2027-01-01-separate-machines.md), and refused
530,000 calls a second. `overload.toml` had never shown that, since its 20,000 players can't have enough calls open. With 300,000
(`overload-crowd.toml`) it happens on one machine: five cores that can run about 200,000 events/s ran 30,000, and refused 1.3 million.

Two things fed it. Every refusal asked for about 2.4 s, so refusals grew with the backlog, which grew because of them. And the shard
did the refusing, after the gateway had opened and sent the call and its client's later ones, which then failed or bounced too.
The handlers had under 5% of a profile.

## What was tried
Five one-core nodes, offered 600,000 events/s, with data in memory. One run each, beside other work (load average 13 to 53) that changed
the cost of an event by up to a third, so only large differences mean anything. *Crowd* is `overload-crowd.toml`, and *bounded* is `overload.toml
--max-open 16`. *Impatient* is the runner changed to wait 50 ms at most, whatever `after_ms` says.

| | crowd: replies/s in the last 30 s | bounded: replies/s; longest wait | the same, impatient |
| --- | --- | --- | --- |
| 0. as it was | 30,000 to 43,000 | | 181,000 to 201,000; 3.7 s |
| 1. the shard warns gateways, which refuse unopened calls. Each gateway spaces their returns by its own rate of answers | 194,000 to 202,000 | 177,000 to 214,000; **57 s** | |
| 2. the shard keeps one line for all gateways | 159,000 to 166,000 | 167,000 to 194,000; 7.0 s | |
| 3. a call that is put off again is not counted again; queues go by the gateway's clock | | 186,000 to 213,000; 5.9 s | 153,000 to 169,000; **17 s** |
| 4. the refusal itself is held back, for up to 3 s (kept) | 137,000 to 176,000; impatient, 105,000 to 132,000 | | 203,000 to 218,000; 6.7 s |

Rows 1 and 2 are 6290dc1 and 9e7a640. [`docs/performance.md`](../runs/2027-01-02-performance.md#overload) has old and new on a quiet machine.

## What we guessed wrong
- **That a gateway could measure its own share (1).** One that was refusing got few answers, so it gave long pauses, and got fewer. A popular
  room in a busy shard went the same way, since it is served as fast as its calls come. Only the shard knows its speed, and a
  home now has a line of its own only if its queue is most of the shard's.
- **That a call which finds no room at its time should be counted again (2).** In `region-flood.toml` events then waited 14 s for a backlog of 4.
  Returning calls also passed newcomers in the queue, by their `at`, until those timed out. With (3) the longest wait there was 3.8 s, against 7.2 before all this.
  We made both changes at once, and don't know which mattered more.
- **That clients heed `after_ms` (3).** The protocol does not oblige them to. Row 3 was worse for them than row 0, which refuses nothing
  until a queue is 4 s long. A node has 5 s to answer, so it now uses 3 of them, at about 50 bytes a call.
- **That each call would be refused once.** It is so when the backlog is steady. While it grows by several seconds a second, it outruns the longest
  pause that we allow, and the crowd's calls were refused three times each. That limit is there so that a disk which stalls for two
  seconds can't send anyone away for twenty. Pauses were also limited to 20 s in rows 1 and 2, and 30 s in the others. It is now a minute.

## What else it mended
Queues no longer go by `at`, so a client's clock gains it nothing, as the protocol promises. The old rule for a flooded home, and the
gateway's cache of its refusals, are gone.

## What the outside check then found
Its floods used handlers of 0.5 ms, and clients of every manner. Ours had used one polite runner.
- **A client without `ack` could be stuck for good** ([the fix](../runs/2027-01-01-review-findings.md#a-third-reading)).
- **The flooded leader lost its lead,** in four floods of five, and answers came just after 5 s. Turns were bounded by counts that suit handlers of
  microseconds, so one could last 0.9 s. Each sort of work in a turn now also ends after 8 or 16 ms.
- **With 4 s of work open, clients that changed node waited 26 s,** and others 10.6. The line now begins at 1.8 s of queue and not 1, and a new connection's first 100 ms count as
  having waited. With 2.5 s open the longest wait was then 7.2 s. We did not make it hold for 4 s, but narrowed the promise from 5 s of open work to 3.
- With a queue full at 3 s, a dip in speed timed calls out, and `overload.toml` had a wait of 9.2 s. It is now full at 2.7, but a later run still had 10.3 s.

## What it costs, and what is left
- An overload that the old queues could hold (row 0, bounded) now has refusals, and a longer longest wait.
- The `moves` check failed in both checked runs of rows 1 and 2. In the second, a pause of 199 ms looked like 311 to clients whose calls were queued or outside.
- When the queue stays full, a client that changes connection at every refusal gets in only by luck. In a flood of 10 s of work, some waited for all of its 34 s.
- A refusal takes about 2 µs here, mostly waits for memory in three tables. So millions of impatient calls still take a third of the time.
- Not built: a smaller window at clients that were refused, which helps only our own; and leaving calls unread in their sockets, which
  [delays everyone who shares one](overload.md).
