# K13: a task's result was dropped at a namesake

2027-01-09 · timers, follow-ups, tasks and names · current

## How it showed
A model noted it when it made results go after their tasks. If a namesake lived where a try had begun, the result was dropped, and the outside call was made again.

## Cause
A result was for whoever was at the address, until its first redirect.

## Fix
A try notes its context's id, and the result looks for that.

## Test
`tasks::a_result_passes_a_namesake_who_lives_where_its_try_began`. `a_task_follows_a_change_of_owner_whether_it_is_running_or_parked` had demanded the dropped result. It now demands the new try before the result, and no task after it.

## Cost
None.
