# K42: one player filled a shared context's pending follow-ups

2027-01-09 · timers, follow-ups, tasks and names · current

**Who found it.** A model that read the code, as what remained of [features-11](features-11-one-player-fills-dead-letters.md).

**How it showed.** One player's events sent follow-ups from a shared context faster than they arrived. At the context's limit, another player's event that sent any was rejected for good.

**Cause.** `PENDING_FOLLOW_UPS` and `PENDING_FOLLOW_UP_BYTES` knew no callers.

**Fix.** From half of either limit on, a player has a share that shrinks as the room fills, as for tasks. Beyond it the call gets `overloaded`, and passes once follow-ups have arrived.
The leader counts in memory, and only at contexts that are past half (`state/crowds.rs`). A stored count, as tasks have, would have cost each follow-up two more writes.

**Test.** `a_player_who_fills_a_shared_contexts_pending_follow_ups_keeps_no_other_out`, for the number and the bytes.

**Cost.** No format changes. One player's events can have a little over half of a context's limits under way, where they could have all. Each sending and each end of a follow-up looks at its page's size, and in a large page at one counter.

**What remains.** A timer's or a follow-up's event has a context for its caller. To charge the player who began the chain, every timer and follow-up would have to carry that player, and a shared timer has no one player. One event that sends half of the limit is not stopped either.
