# record-8: two contexts that one event created at one path shared an identity

2027-01-09 · timers, follow-ups, tasks and names · current

## How it showed
A model that tested real nodes found it. `loom find` listed one of the two, and a mirror of one showed the other (`record_twins_in_find`, `record_twins_in_mirror`).

## Cause
An identity was a hash of the event's seed and the path, and had only 32 bits.

## Fix
It also hashes how many contexts the event has already created at that path and taken away. That count travels between shards with the counts of random numbers. An identity now has 52 random bits, which is all that a number of JavaScript leaves room for.

Simply drawing a random number for each new context was the first idea. But every later call into that subtree would then carry the paths of all contexts that the event has created there.

## Test
`namesakes::contexts_that_one_event_creates_at_one_path_are_told_apart`, among the API's tests.

## Cost
Four more bytes for each context. Twins that an earlier release made stay twins.
