# tasks-1: a context with 64 MiB of tasks could not be deleted

2027-01-02 · timers, follow-ups, tasks and names · current

## How it showed
The deleting event passed `EVENT_BYTES`, though a context may hold twice as much.

## Cause
A deletion writes each task again, as a parked one of the address, and that counted as the handler's writing.

## Fix
Those writes have a limit of their own, `DELETED_TASK_BYTES`, which covers a full context and the reasons of 100,000 tasks. With `EVENT_BYTES` and a full batch it comes to 224 MiB, which is within a packet.
A subtree with more than that is deleted in several events, as any large one is.

To leave the cells in place and convert them bit by bit would have spared the large entry. But a new context at that address would meanwhile have taken them for its own.

## Test
`restores::a_context_that_is_full_of_tasks_can_be_deleted`, which was an expected failure.

## Cost
An event can now write 208 MiB, and its lane and its links are held for as long as that takes. A small disk refuses it with `unavailable`, like any large event. An answer between shards has one more number, within version 7.

## A second opinion
It was only read. The new total is summed across shards and counted against the disks' room, and no single task can pass `EVENT_BYTES`. Nothing broke.
