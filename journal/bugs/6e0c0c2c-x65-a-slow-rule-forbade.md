# X65: a rule that was only slow forbade a subscription or a mirror

2027-01-09 · outputs and mirrors · current

## How it showed
A model that compared the manual with the promises found it by reading. A client takes `forbidden` for final, so a player who had the right stayed without his feed.

## Cause
`may_subscribe` and `may_mirror` returned a `bool`, which can't say that a quarantined rule has no verdict.

## Fix
Both return a result, and such a rule gives `unavailable`, as it does for a call. One that aborts still forbids, as one that panics does.

## Test
`a_rule_that_was_only_slow_forbids_no_subscription_and_no_mirror`.

## Cost
None.
