# audit-2: thousands of timers that write on other shards hardly advance

2027-01-09 · timers, follow-ups, tasks and names · current

**Who found it.** A model that tested timers on real nodes, and had written none of the code.

**How it showed.** A region's timers fell due together, and each wrote to its rooms on other shards. No node failed, but the machine was busy. Of 3,000 timers with one room, about 120 fired a second; of 30,000, two. Of 60,000 with seven rooms, eight fired in 25 s.
A client's event for those rooms had no outcome in 12 s. In the two larger runs a room's own events waited over 10 s, and in the largest a node took 296 MB with `--memory-mib 256`. That breaks P23, P39, P63, P65 and P67.

**Cause.** By reading: a home may have 256 attempts under way, but `Executor::fire_timers` does not ask. Every timer begins an attempt, and their calls, timeouts and dry runs take the time of both lanes.

**Fix.** A context's timers that call other shards pass through a window, of 8 at first and from 2 to 128. It widens with each that ends about as soon as the quickest, and narrows with each other. A timer that finds it full is dropped as a job, and waits as an entry. Timers that call nobody pass by, and those that call a silent shard have a window of their own.

The home's limit of 256 would not have done: so many that conflict still time out, and a client would wait behind them all. A small fixed window would slow down timers that don't conflict.

**Tests.** `timers_that_fall_due_together_and_conflict_on_other_shards_all_fire_and_keep_no_client_out`, `a_timer_does_not_wait_behind_those_that_need_a_failed_node`, and the check `chime_timers_collide`.

**Cost.** A timer that waits runs once more, up to its first call. One that needs a failed shard only through a callee keeps its place for a second.
