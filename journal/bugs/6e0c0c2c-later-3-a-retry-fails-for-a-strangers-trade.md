# later-3: `loom tasks retry --from` can report a failure while a context outside that subtree keeps changing owner with a parked task

2027-01-09 · timers, follow-ups, tasks and names · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** Two players traded a boat with a parked task about 150 times a second. A retry of a third player's 301 tasks retried all, but exited with 1 and said that some may have been missed. Before the fix of ops-4 it succeeded.

**Cause.** `parked_arrivals` in `crates/engine/src/background/tasks/mod.rs` counted for the whole shard, whichever subtree was listed. So did the look at undecided events that bring a parked task.

**Fix.** A shard notes the latest arrival at each address, and a listing heeds only the arrivals and the undecided events in its own subtree. Beyond 1,024 addresses the notes are dropped, which counts once for every subtree, so no arrival is missed.

**Tests.** `later_retry_fails_for_a_strangers_trade`, and `an_arrival_counts_for_its_own_subtree_even_once_it_is_forgotten`.

**Cost.** Up to 1,024 paths in a leader's memory.
