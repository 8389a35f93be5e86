# live-4: a visit could not be left if its rule named an `Option`

2027-01-09 · authors and clients · current

## How it showed
A model that tested visits found it on real nodes. With `allow = team.is_some()`, a visitor got `forbidden` for `loom.visit` and `loom.leave`.

## Cause
Those calls asked the rule with no arguments, and took it to need none unless that failed to decode.

## Fix
The macro says whether the rule names an argument.

## Test
`a_visitor_follows_and_leaves_whatever_the_rule_of_joining_is`. The check is `live_leave_with_optional_argument`.

## Cost
None.
