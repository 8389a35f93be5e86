# ops-4: `loom tasks retry` paid a namesake, and missed a traveller

2027-01-09 · timers, follow-ups, tasks and names · current

## How it showed
A model that tested real nodes found it. A context was replaced while the command ran, and its namesake got its 500 coins. Another changed owner, and its task stayed parked though the command succeeded (`ops_task_retry_pays_a_stranger`, `ops_task_retry_misses_a_traveller`).

## Cause
The command lists, and then sends ids, which have paths. An orphan had the id that it had had before the deletion.

## Fix
An orphan's id ends with `.orphaned`, and only that id gives it to a namesake. A flag of the request would have left the same race to whoever retries by id.
If some ids find nothing, the command looks for their keys in a new listing, and goes after them. It fails if any stays parked.

## Test
`tasks::an_id_from_before_a_deletion_gives_the_task_to_no_namesake`, and the commands' `a_parked_task_is_retried_by_the_id_that_it_had_before_its_context_changed_owner`.

## Cost
An orphan's id is no longer just `PATH@KEY`. A command whose ids are stale lists all parked tasks. A listing is no snapshot, so it can itself miss a context that changes owner between two of its pages.
