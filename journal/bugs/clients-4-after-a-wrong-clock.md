# clients-4: sessions stayed stuck after a node's clock was right again

2027-01-02 · clients · current

## How it showed
- `clients_clock_was_ahead`: the session's next call had no outcome, in all four clients. Now it is `ok`.
- `clients_clock_was_behind`: every new call of the Rust client was `expired`. Now it is `ok`.

## Cause
An `at` in the future gets a retryable error, and never changes, so the call was repeated until that time came, with its session behind it.
The Rust client took the time only from its first `hello`.

## Fix
The error now has `"early":true`. If its client's own reckoning, from a later `hello`, agrees that the date is in the future, the client
reports the call as `expired` and covers it with `ack`. While the two disagree it may be the shard's clock that is wrong, so the call is
repeated.

The Rust client sends the message `ping` every four seconds, and takes the time from each `hello`.

## Test
The scripts "a call that a wrong clock has dated ends once the clock is right" and "the time is taken afresh on a connection that lasts"
(for Rust), and `stumble` in the conformance tests, which now expects the mark. All fail without the fix.

## Cost
One field on an error, which also passes between nodes, and one small message every four seconds on each of the Rust client's connections.
Other people's clients must learn the field to gain from it.

## What was considered and not done
A final error from the node would help every client. But it would change the protocol, and one leader whose clock is behind would refuse
good calls for good, while another copy may yet be applied.

## A second opinion
Both reproductions pass. The changed tests are as strict as before: the scripts check `at` only on a call's first copy, but every later
copy must equal that one; `stumble` asks for more; and the Rust scripted node drops only the message `ping`, which no test there awaits.
