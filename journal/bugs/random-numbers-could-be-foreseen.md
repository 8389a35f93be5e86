# A player could work out later values of `cx.random()`

2027-01-08 · events · current

## The problem
Every step from a node's generation id to a handler's number was SplitMix64, which can be run backwards. One 64-bit number gave away the event's next, and the leader's generator
with it. The generation id also travels in gossip.

## The fix
An event's seed is SipHash-2-4 of the old generator's output, under a 128-bit secret from the operating system that never leaves the process. Each number is SipHash-2-4 of the
context's path and its count, under that seed.

The seed stayed at 64 bits. A longer one would add 8 bytes to every call between shards, and whoever finds a seed by 2^64 trials learns only the numbers of an event that has ended.
The old generator is still drawn from once for each event, so the simulator's other choices did not shift. The added hash was not timed by itself.

## Tests
`randomness::a_number_does_not_give_away_the_next` does what a player would have done, and failed before.
