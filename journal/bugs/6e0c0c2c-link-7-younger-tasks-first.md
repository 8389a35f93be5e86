# link-7: younger tasks were tried first

2027-01-09 · tasks · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** One session's 100 events each started a task with a `concurrency` of 1 at one context. About 90 were tried before an older one (N95).

**Cause.** The queue goes by the task's key, which is its event's millisecond and then a random number.

**Fix.** A context counts the tasks that it has started since it last had none, and each stores that ordinal. An ordered key was rejected: it would depend on state, so every start would take a lock. The shard's clock would make the stored bytes depend on placement.

**Tests.** `tasks_of_one_millisecond_are_tried_in_the_order_of_their_starts_wherever_they_go`, and `link_younger_task_is_tried_first`.

**Cost.** One more addition for each start, and a few bytes in the cell.
