# A timer whose handler failed was gone for good

2027-01-08 · timers · current

## The problem
An auction's `close` divided by zero. The timer had been spent before its handler ran, so after the fixed build was deployed the auction never closed.
A log line and a counter were all that was left.

## Options
| option | verdict |
| --- | --- |
| Postpone the timer, as for a build that lacks its method | It would fire by itself after the deploy. But a handler that fails at a limit would burn that limit again at every try, and an operator can't discard a postponed timer. |
| Keep it as a dead letter to its own context | Chosen. Follow-ups end the same way, so the alert, the listing, `retry` and `discard` exist. |
| A dead letter for each failed period of a repeating timer | A tick of 50 ms would leave 1.7 million a day. The periods are added to the next `missed_periods()` instead. |

Nothing limits how often a context sets a timer that fails, so its dead letters needed a bound. From `DEAD_LETTER_BYTES` on, the timer is postponed instead, and stays set.
A timer that the application refuses is still spent: that is a decision, and no bug.

## Tests
`testing/api/tests/api/failing_timers.rs`. Three of its four tests failed before; the fourth pins the refusal.

## An attempt to break it
A model that wrote none of this found that **a repeating timer could stop for good.** A handler that works through each missed period passes a limit after a long outage. It used to lose those periods and go on.
Now it was told one more at each try: in the test, 0 of 1,200 periods were counted.

After a failure with over 16 periods owed, the next event is told half as many, and after each success half as many more, until none is owed. A failure with none has another cause, so all are tried again.
A first version forgot that bound with the last part, and never finished if that part failed. Halving from the first period on would make a daily timer take days to make up two. A handler that can't take two missed periods loses none, but never catches up.

One-off timers held on real nodes (`nested_pieces::each_timer_that_failed_runs_once_when_it_is_retried`). Of 200 that write on another shard and then fail, around two backups, a move and a failover, each left one dead letter and no effect.
A retry ran each once: after a change of owner, in a restored world, and in a subtree that was cut out of one.
