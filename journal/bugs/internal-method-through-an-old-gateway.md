# A server could call an internal method through an old gateway

2027-01-02 · security · current

## How it showed

In a rollout, a server named an `#[internal]` method of a new kind at a node of the old build. A leader of the new build ran it.

## Cause

Only the gateway asked whether a name is an event's, and it lets a server's call to an unknown kind pass. The leader runs internal methods too, for follow-ups and timers.

## Fix

The leader answers a client's call with `unknown_event` unless it names an event.

## Test

`a_server_reaches_the_events_of_a_kind_that_its_gateway_does_not_know_and_no_internal_method` in `crates/runtime/tests/api/old_gateways.rs`. It fails without the fix.

## Cost

One more match of the method's name for each event. That was not timed.
