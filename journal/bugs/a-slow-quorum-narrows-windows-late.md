# A slow quorum narrows windows late

2027-01-02 · flow control · current

## How it showed

`a_slow_quorum_shrinks_the_windows` failed 8 times of 120 on a busy machine. The first replies still had windows of 13 to 32.

## Cause

The regulator judged the queue by its handlers' time alone, though its calls were waiting for the log. And having narrowed once by that forecast, it waited for
the queue to drain before it narrowed again.

The test looks at the first 20 *frames*. While a shard gives no replies, the gateway widens the connection's window a frame at a time, since that shard may have failed.
So when a checkpoint delays the second commit, only the replies of the first are among those frames, and they must have the narrow window already.

## Fix

The forecast adds the wait for the log (`engine/src/intake/stall.rs`): how long the queue has stood without room, times how much longer it is than the calls that
have started meanwhile and just before. While that grows, the allowance narrows again at once, down to one call. Calls are still declined by the handlers' time alone, so
a mere stall declines none.

## Attempts that failed

On a machine with a load of 60 to 200: the time for which the queue had stood left 16 failures of 120. The pace at which the queue drains, with narrowing again, left 3,
since nothing has drained before the first commit.

## Test

The test is unchanged, and passed 120 times of 120 on that machine. `a_queue_that_waits_for_commits_is_as_long_as_its_pace_says` and `an_allowance_narrows_again_at_once_if_the_wait_for_the_log_turns_out_longer` test
the two rules.

## Cost

Windows also narrow during a stall of the log that then passes. They widen again within a second.

## A second opinion

The test passed in each of five runs on a busy machine. By reading, a stall only narrows windows, and declines no call. Throughput under saturation was not measured.
