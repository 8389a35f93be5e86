# quiet-6: a follow-up paid a namesake after a deletion, a move and a creation within 100 ms

2027-01-10 · timers, follow-ups, tasks and names · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A coin was sent to `x`. Then `x` was deleted, its owner moved to the sender's shard, and a namesake came and got the coin.

**The cause.** The deleting shard's clock was stored under the creating shard's name, and two shards' clocks were compared as one.

**The fix.** The sender asks for the id before it replies, and no clocks are compared. [The design and its costs](../decisions/a-follow-up-is-bound-before-it-leaves.md).

**The test.** `quick_move_pays_the_namesake_of_a_deleted_receiver`.
