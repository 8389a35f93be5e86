# known-2: a flood starved callers over HTTP again

2027-01-09 · flow control · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A context with 8 s of work open served none of 16 patient callers over HTTP.

**Cause.** A declined call that came back on its WebSocket counted its whole wait. One that came over HTTP counted one second, however often it had been declined.

**Fix.** The shard remembers when it first declined a call, and counts from then.

**Tests.** `a_call_that_is_declined_again_and_again_counts_its_whole_wait`; `known_flood_starves_http` on real nodes.

**Cost.** Sixteen more bytes for each call that has lately been declined.
