# later-1: `loom tasks discard --from` takes only one of two parked tasks that have one key

2027-01-09 · timers, follow-ups, tasks and names · current

**Who found it.** A model that wrote none of the code, on the real programs.

**How it showed.** A context with parked tasks changed owner after a backup. Both owners were deleted, and the first was restored. A discard of all then succeeded, and left half of the tasks. Before the fix of ops-4 it left none.

**Cause.** `Choice::apply` in `crates/cli/src/tasks.rs` deals with each key once, even if one listing has it at two addresses.

**Fix.** A key is passed over only if an earlier round had it.

**Tests.** `later_discard_misses_a_tasks_twin`.

**Cost.** None.
