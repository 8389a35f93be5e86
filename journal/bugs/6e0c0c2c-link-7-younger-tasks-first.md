# link-7: younger tasks were tried first

2027-01-09 · tasks · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** One session's 100 events each started a task with a `concurrency` of 1 at one context. About 90 were tried before an older one (N95).

**Cause.** The queue goes by the task's key, which is its event's millisecond and then a random number.

**Fix.** Not fixed yet.

**Tests.** `link_younger_task_is_tried_first`, expected to fail.
