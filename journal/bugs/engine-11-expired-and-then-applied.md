# engine-11: a call was refused as `expired`, and later applied

2027-01-02 · events · current

## How it showed
A client acknowledged a call that had not come yet, and had dated it later than the call with the `ack`. It was refused as `expired`. A window later it was applied.

| reproduction | before | after |
| --- | --- | --- |
| `engine_expired_then_applied` | the call was refused as `expired`, and then applied 1 times | the call was refused as `expired`, and then applied 0 times |

## Cause
The refusal rested on the client's floor. The floor was forgotten by the date of the `ack`, and only dates up to that one were then expired.

## Fix
The refusal raises the time of the client's head to the call's date, in the same batch. So the floor lasts until that date is old, and then expires it.

That can't be done for a date more than a window ahead, or a client could have its floor kept for ever. To clamp the date would leave the bug for such calls.
They get the retryable error that any call from the future gets.

## Test
`a_call_that_was_refused_as_acknowledged_is_never_applied`, in the engine, for both kinds of date and across a failover. It failed before.

## Cost
Such a refusal may log a few bytes, and keep a floor for up to two windows more.

## A second opinion

The reproduction passes. By reading, only the engine says `expired`, so no gateway refuses a call without the log knowing of it.
