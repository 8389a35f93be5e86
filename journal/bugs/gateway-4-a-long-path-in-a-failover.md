# gateway-4: one call with a long path froze a node while a shard was silent

2027-01-02 · flow control · current

## How it showed
A player sent four calls with paths of 1 MiB while one machine was paused. Players whose room and node were well waited for 15 s.

| reproduction | before | after |
| --- | --- | --- |
| `gateway_long_path_in_failover` | a player whose room and node were well waited 15.06 s | a player whose room and node were well waited 0.01 s |

## Cause
`try_direct` routed a call before anything had refused its path. The ordinary routes skip prefixes that are longer than any they know, but a silent shard's map hashed all 260,000 of them.

## Fix
Both lookups now go through one function, which skips prefixes that are too long, so it no longer matters who routes what first. And `try_direct` routes no call that can't be direct.

## Test
`a_long_path_is_routed_at_once_while_its_shard_is_silent`, in the engine. It allows 5 s for a path of 2 MiB, and took over a minute before.

## Cost
None.

## A second opinion

The reproduction passes: the other player waited 0.04 s on a busy machine. Nothing else was tried.
