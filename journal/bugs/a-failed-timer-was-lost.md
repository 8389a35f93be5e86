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
