# A second reading of marks and names

2027-01-10 · runs · current

A model that wrote none of them read the fixes of marked methods, read-only methods, unique names and rejected timers, and the tests that they and the fixes of shared tables changed.

## What was tried
- **What a run remembers besides its writes.** Each member was held against `undo_on_error`. The notes on shared tables were not undone, which is [undo-1](../bugs/b59f42ed-undo-1-an-undone-publish-loses-rows.md).
- **Names within undone calls.** Random programs created, deleted, paid, wrote to and moved three unique players, mostly to another room than `detach` was told. They did so within calls of the root's own method, two deep, of which most failed.
  A model gave every answer of `cx.named`, `cx.address_of` and `cx.create_unique`, also those within undone calls, and the number of follow-ups that the last players had got. It agreed on 3,784 programs on one node and on three, and on 1,375 more amid 54 moves and 9 kills.
- **Only read, not run:** read-only methods, rejected timers, and forwarding addresses that wait for the directory. Shared tables after an outage were not tried.

## The tests that changed
These were read, and not run.

| test | verdict |
| --- | --- |
| `second_on_join_method_is_asked`, removed | As strict. Its own text allowed that once the compiler refuses the application, and `mistakes/one_purpose.rs` demands the refusal, also across blocks. |
| `api::namesakes` | As strict. It sets the same timer by another way, and asserts the same. |
| `clocks::only_events_that_do_not_conflict_have_stamps_against_real_time` | As strict. Both assertions stand, and the order of conflicting events must now hold with clocks that lag. The restarts and held messages only make the documented limit show. |
| `tables::the_later_of_two_overlapping_events_at_a_context_sees_no_older_revision` | As strict. It holds more messages, so that the two events still overlap with different revisions, and demands the same results in the same order. |
| The simulator's check of late timers | Stricter. A timer that was excused must now fire. |
| Golden bytes, and tests that name `Sender`, `Writing`, `Rejecter` or `ViewShape::Children` | As strict. They follow the new types. |
| Checks that lost the mark `open_bug` | Nothing else in them changed. |

## A lead
A name's alias goes to the path that the directory heard of last. If the first two of three changes of owner are held back for over a retry window, and only the first then arrives, the alias goes back to the second path.
The forwarding address of the third may have expired, so a follow-up by name might be rejected. This was not run.
