# An intent near three limits at once was larger than a packet

2027-01-02 · events · current

## How it showed
By reading, and then in a test. A call to another shard deleted a context with 127 MiB of tasks, wrote 63 MiB and read 300,000 long keys. The engine logged an intent of 274,476,666 bytes, and a link
carries 268,435,456. Such an entry would never commit, and would stop its shard. The stop itself was not run.

## Cause
An intent holds its locks, its writes and the tasks that it parks. Each had a limit, and their sum had none.

## Fix
`Run::conclude` holds the sum to `LOGGED_BYTES`, 224 MiB, which leaves room for a full batch. It counts 32 bytes for each step, and not the real locks, so the verdict is the same in every placement.

## Test
`large_intents::an_event_whose_locks_writes_and_parked_tasks_would_pass_a_packet_is_rejected_in_every_placement`, in `crates/runtime/tests/api`. It fails without the fix.

## Cost
A new limit. An event that parks less than 7 MiB of tasks can't reach it. No format changes.

## A second opinion
Keep the fix. By reading, it rejects no event that f884216 committed. There, parked tasks counted as `EVENT_BYTES`, and that limit with all of `EVENT_STEPS` comes to 217 MiB.
It only takes back part of the room that [tasks-1](tasks-1-deleting-a-context-full-of-tasks.md) added since. That includes events whose entry would have fitted, such as one that parks 127 MiB and reads one key
3,200,000 times. To delete one full context stays far below it. A step's lock and framing take less than the 32 bytes that are counted.
