# copies-1: a follow-up by name asks the directory only once

2027-01-10 · names · open

## How it showed
A model read this in the code, and another showed it in the simulator while it mended [ledger-2](b59f42ed-ledger-2-nobody-after-an-outage.md). A follow-up by name has been shown the way, and is then held up for over a retry window, while its receiver changes owner.
It is rejected with `no_such_context`, though the receiver has the name. Its sender is told, or it becomes a dead letter, so nothing is lost. It was not shown on real nodes.

## Cause
After the alias it is an ordinary follow-up to an address, and the forwarding address there has expired.

## What was considered
Nothing was built.

| option | against it |
| --- | --- |
| Send it again as a new follow-up | It goes to the end of its queue, and later ones overtake it. |
| Keep forwarding addresses until every sender has passed | Nothing knows the senders. |
| Have it ask the alias again | This is the fix to try. The alias's record gives the first answer again, so each further question needs a record of its own, and the follow-up must store how often it has asked. Outcomes that reach a sender after its move must not take it back to an earlier route, or it could be applied twice. |

## Test
`a_follow_up_by_name_asks_again_if_the_forwarding_address_has_expired_since` is expected to fail. Its control is `a_follow_up_by_name_goes_after_a_receiver_that_has_left_since_it_asked`.
