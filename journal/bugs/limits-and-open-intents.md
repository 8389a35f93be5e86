# A context's limits ignored open intents

2027-01-02 · events · current

## How it showed
By reading, and then in the tests below. With room for one more timer, an event across shards and a local one could each set one. With none, a local event was rejected although
an earlier event across shards had cancelled one. `STATE_BYTES` was the same. On one shard neither can happen, so answers depended on placement.

## Cause
The counts and the size were peeked at without a lock, and an intent's effects are not in the page until it is resolved.

## Fix
Each page with locks keeps the most that its open intents could add: in bytes, and to a count. While there is room for all of that, nothing waits, as before. Otherwise the check counts as
a read of the count, or of the whole state. So it waits for those intents, and a branch locks what it has read.

## Test
`standalone/tests/limits_of_a_context.rs` in the engine. Both tests failed before.

## Cost
Near a limit, events at that context wait for each other. An intent's effects are summed when it is made and when it is resolved. No format changed.

## A second opinion

It was read, and nothing was found. Its tests, the simulator's scripts and the storm pass, so none of them trips the assertion that an intent locks every page that it writes.
