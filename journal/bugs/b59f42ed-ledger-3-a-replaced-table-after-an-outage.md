# ledger-3: a shard that came back committed events on a replaced table

2027-01-10 · shared tables · current

## How it showed
A model that judged clients' records stopped a shard while the root published a revision. The calls that had piled up then committed on the old one.

## Cause
The root gives up on a shard after 3 s, and can't tell it so. The shard served its stored revision from its first turn, and ignored a later floor until it had fetched all of that revision.

## Fix
The floor goes with every message between shards, and always takes effect. A shard that has not asked the root for a second is in doubt: its leader is new or was paused, or the way to the root has come back. Its readers wait for an answer that the root sends after a commit, or for 2 s if none comes. See [the decision](../decisions/only-the-owner-confirms-a-copy.md).

The new soak then had one stale read in one of four runs, on a crowded machine (`SOAK_SEED=310702847`, which passed when it was run again). Its cause is not proven. A node that is paused within a turn goes on with that turn's time, and so does not see the gap. A reader therefore also looks at the stopwatch. The other candidate is a root that took over 2 s to answer.

## Cost
After a failover, readers of tables wait for a round trip and a commit of the root's shard, or for 2 s if that is down too. Each read of a table reads the monotonic clock. A shard that reaches neither the root nor a shard with a later revision still goes on with its own, as it must if readers are not to need the root.

## Test
`a_shard_that_comes_back_reads_no_table_that_was_replaced_meanwhile` and `readers_do_not_wait_while_the_root_is_silent_…` in the scripts, the check `ledger_restarted_shard_reads_a_replaced_table`, and the soak `idle_shards_serve_no_stale_copy`.
