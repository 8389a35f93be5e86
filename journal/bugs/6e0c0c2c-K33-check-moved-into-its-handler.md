# K33: an old node ran a call that only a new one had admitted

2027-01-09 · security · current

## How it showed
It was a known issue, and a model that tested restores showed it on real nodes. A deploy moved a check from `allow` into the handler. A stranger called through a new gateway, and took another player's 500 coins at an old leader.

## Cause
Only the gateway asked the rule, unless some build had a guard.

## Fix
The leader asks its own rule again for every call of a player. Doing so only while stored schemas differ was rejected: a rule may call a function, whose body no schema shows.

## Test
`a_check_that_moves_into_its_handler_is_made_at_an_old_leader_too`, whose builds have the same text for the rule. The check is `restore_known_check_moves_into_handler`.

## Cost
Each call of a player runs its rule twice, and decodes the arguments that the rule and the home name twice.
