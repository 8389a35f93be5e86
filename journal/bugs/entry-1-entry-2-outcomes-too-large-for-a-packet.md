# entry-1, entry-2: an event's outcome could make its log entry larger than a packet

2027-01-02 · events · current

## How it showed
Both were found by reading. A link drops a packet of over 256 MiB, so such an entry would never commit, and would stop its shard's leader at each retry. The tests show that
the engine let such outcomes through. The stop itself was not run.

## Cause
- **entry-1.** A rejection is logged in its call's retry record, or sent to another shard, and its message was held to no limit. The text of a failed `assert_eq!` or `unwrap` quotes whole
  values, at several times their stored size. A refusal can quote its fields.
- **entry-2.** The sum in [tasks-1](tasks-1-deleting-a-context-full-of-tasks.md) left out the result. With 64 MiB of that, one event could log 272 MiB.

## Fix
`Run::conclude`, which every run ends in, cuts a failure's message to `REJECTION_BYTES`, 64 KiB. The code stays. It also counts the result against `DELETED_TASK_BYTES`.

## Tests
`limits::a_long_message_of_a_rejection_is_cut_alike_in_every_placement` and `restores::the_tasks_that_an_event_parks_leave_less_room_for_its_result`, in `crates/runtime/tests/api`. Both fail without the fix.

## Cost
A client gets only the start of a very long message. An event that deletes over 80 MiB of tasks can return less than `EVENT_BYTES`. No format changes.

## What remained
An intent also names its locks, and so [could still pass a packet](intent-too-large-for-a-packet.md). That is mended too.

## A second opinion
By reading only, no fault was found. A callee's message is cut before it leaves its shard, so every placement gives the same text. A rejection's code is not cut, but `#[loom::refusal]` makes it from a variant's name.
