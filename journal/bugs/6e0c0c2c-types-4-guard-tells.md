# types-4: a guard told a stranger where its context was

2027-01-09 · security · current

## How it showed
A model that tested types found it on real nodes. A guarded event gave a stranger `forbidden` at a hero, `no_such_context` where there was none, and `moved_to` where one had left.

## Cause
The missing context was reported before the guard was asked.

## Fix
A player gets `forbidden` at a missing context too. That alone would have cut a hero's own player off at each change of owner. So the event follows the forwarding addresses, asks the guard where the context is now, and gives `moved_to` if it passes.
A guard's refusal no longer names the context's node. The clients look a name up again if its remembered path gives `forbidden`.

## Test
`a_guard_tells_where_its_context_went_only_to_those_whom_it_lets_in`, and `a_stranger_is_always_forbidden_and_an_owner_never_while_a_context_goes_to_and_fro` in the simulator. The check is `types_guard_tells`.

## Cost
A guarded call to a former address spans shards. The player of a deleted context gets `forbidden`. The refusal's stamp still has the id of the shard that owns the address.
