# K34: a made-up ticket told whether a context exists

2027-01-09 · security · current

## How it showed
A model found it by reading, and it was a known issue. If the rule of `#[on_join]` named an argument, any player could send `loom.visit` or `loom.leave`, and got `no_such_context` and `moved_to`.

## Cause
Those calls lack the arguments of the join, so the rule could not be asked.

## Fix
A ticket now names its context's id, which a stranger can't guess. He can still make one of the earlier form, which has none. Under such a rule, he is then told that his visit has lapsed, whatever is at the address, unless the context knows his ticket. It is asked at its new address if it has changed owner.

## Test
`a_ticket_of_a_strangers_making_tells_him_nothing_whatever_the_rule_of_joining_is`.

## Cost
Such a call may span shards.
