# A tick skips what it missed

2027-01-01 · authors and clients · current

## The problem

A repeating timer fired once for every period, however late. Somebody who wrote a game with a 50 ms tick, as a new user
would, restored a day-old backup of 21 empty arenas. All five nodes went to 100%. Each arena had 1,728,000 ticks to run,
and ran 1,900 a second, so that would have lasted about 15 minutes. `every` is the obvious way to write a tick, so the
obvious way was the wrong one.

## Options

| option | events for one arena after a day | what the author loses |
| --- | --- | --- |
| Keep firing for each period, and advise setting `after` anew in each tick | 1, for those who read the advice | The beat drifts by each tick's lateness, and a rejected tick ends the game, since it sets no next one. |
| Catch up on at most so many periods | that many | Nothing tells the handler that the rest were dropped, and no number suits both 50 ms and a day. |
| Skip, and start the next period from now | 1 | Periods no longer end at multiples of their length, so a daily reset wanders. |
| **Skip whole periods, and tell the handler how many** | 1 | Nothing: one that wants to make up for them multiplies. |

The last is the default. `every_without_skipping` keeps the old behaviour, for rent or interest whose every period must be
an event.

## Details that mattered

- **Periods are skipped only up to the time that has certainly been reached,** which is also the time by which timers
  fire. Going by the event's own time would let a clock that may be a day ahead move the timer a day on, and silence it.
- **The number is one of the event's facts,** like its time and its seed. A tick that calls its units on other shards
  must give them the same answer as on its own, so it travels with each call, and is fixed once the first has left. That
  is one more byte in a call between shards.
- **A timer from an older backup skips.** It was set by `every`, and that is what `every` now means. The other choice would
  have kept the very failure that began this. An application that wants otherwise sets the timer again.

## What was checked

In the test kit, a jump of a day runs one event, which is told of 1,727,999 skipped periods, with the same result in
both layouts. In the simulator, the periods that were fired or counted equal those that had ended, at every beat, through
a move, a failover and a day without power.
