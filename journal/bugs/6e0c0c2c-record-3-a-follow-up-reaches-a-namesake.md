# record-3: a follow-up under way was applied to its receiver's namesake

2027-01-09 · timers, follow-ups, tasks and names · current

## How it showed
A model that tested real nodes found it. A follow-up was sent to `x`, which then changed owner, and a new `x` got it (`record_namesake_gets_follow_up`). The guarantees had come to promise the opposite, with no change to the code (H20).

## Cause
Until its first redirect, a follow-up was for whoever was at the address.

## Fix
A follow-up has a postmark, and an address notes when it passes to another context. [The design](../decisions/a-context-is-its-identity.md) has the rules and the options.

Two cases remain, and the guarantees name them. Two events on different shards that the clocks can't tell apart count as if the namesake had come first. And an address that has been empty for a retry window had forgotten that it was used, which [has since been mended](d23c3c46-record-3-an-address-that-has-forgotten.md).

## Test
`namesakes::a_follow_up_is_for_the_context_that_had_the_address_at_that_point_of_its_event` and `a_follow_up_under_way_goes_after_its_receiver_or_is_rejected`, among the API's tests.

## Cost
About 25 bytes for each follow-up to an address, in the log and on the wire. About 50 at an address that is used again, for as long as a context lives there. Two bytes or more in each call to another shard.
A follow-up whose receiver is deleted and replaced on its way is now rejected.
