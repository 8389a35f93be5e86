# One refusal stalled a stream of calls

2027-01-08 · clients · current

## How it showed
It was found by reading [the change that sends the calls behind a refusal together](../decisions/silent-machines.md). That change keeps a client's order, but made two waits likely for a client that calls more often than its shard answers.

## Cause
The first call behind a refusal comes back out of order, and is failed only when all later ones are back too. Each new call now followed the last one to the shard, so they were never all back until the window was full.
If an `ack` lifted the refusal meanwhile, the first call was no longer to be failed. But nothing sent it again, so it waited for the gateway's timeout.

## Fix
Nothing more is sent behind a refusal once the first call has come back. When the refusal is lifted, that call goes again.

## Test
`a_call_that_has_come_back_behind_a_refusal_goes_again_once_that_is_acknowledged` and `further_calls_do_not_put_off_the_answer_to_one_that_has_come_back_behind_a_refusal` both failed before the fix.
