# known-2: a deep flood starved callers that keep no connection

2027-01-02 · flow control · current

## How it showed
In `a_home_is_drowned`, all eight HTTP callers waited 29 to 34 s, and so did clients that change node at each error. `known_flood_starves_http`
shows it on one node.

## Cause
A declined call that comes back after its pause counts as a second old, and so passes the new ones. Only its gateway knew that it had been
declined, and only while its connection lasted. Any other retry was a new call, behind all those that count as old.

## Fix
The shard remembers the calls that it has declined, by caller and id, until 5 s after their pauses (`engine/src/intake/declined.rs`). One that comes
back after its pause counts as a second old, from whichever gateway. A client says nothing about it, so it can forge nothing, and one that comes back
too soon gains nothing. Only a client's first open call is remembered, as at the gateway.

## Test
`a_declined_call_gets_its_turn_in_a_flood_if_it_comes_back_after_its_pause_and_not_sooner`, in the standalone engine. It fails without the fix.
`known_flood_starves_http` now serves all 16 callers. The drill was not repeated.

## Cost
A lookup for each queued call while any call has lately been declined, and about 7 MB for a shard that has declined 100,000 in a few seconds. Beyond
that number the oldest are forgotten. Nothing is logged, so a call loses one turn when its shard gets a new leader or its context moves. An HTTP call
without an id can't be told from a new one.

## A second opinion
Nothing broke, by reading. The key is a hash under the process's secret, with the caller in it, so nobody can aim at another's entry. An entry counts once, and only after its pause. Both
tables stay within 100,000 entries, and a call that passes is still held to the queue's bytes. A client that sends a different event under a declined id passes with it, but has waited for that.
