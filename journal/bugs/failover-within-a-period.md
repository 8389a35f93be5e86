# A test took it for granted that a failover makes a clock miss a period

2027-01-02 · tests · current

## How it showed

`a_payment_whose_node_is_killed_is_credited_once_and_the_clock_loses_no_period` failed in 8 of 15 runs, and at f884216 in 10 of 15, each time with `missed: 0`.

## Cause

It asserts that its timer, of 20 ms, has missed a period in two kills. With quick flushes a failover takes less than two periods. The timer was running: its last tick was 10 to 27 ms old.

## Fix

The test pauses the host for five periods before its second kill. The first kill and every assertion are as they were.

## Test

It then passed in 30 of 30 runs.

## Cost

None.

## A second reader

The test is as strict as it was. No assertion or limit has changed, and the first kill still strikes a node that is running. The pause only makes certain what the test
had left to chance, that there are missed periods to account for. This was judged by reading the change.
