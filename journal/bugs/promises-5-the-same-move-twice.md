# promises-5: a `move` that was asked for twice left its first caller without an answer

2027-01-02 · nodes, moves and balancing · current

## How it showed
Two operators asked for the same move. It was made, and after 25 s the first was told that it had not finished.

| reproduction | before | after |
| --- | --- | --- |
| `promises_same_move_twice` | statuses [503, 200] after 25.0 s; the room is on n3, asked n3 | statuses [200, 200] after 0.0 s; the room is on n4, asked n4 |

## Cause
A move remembered one asker, and a later one replaced it.

## Fix
It remembers up to eight, as a waiting call does. One that must make way gets a retryable error, on which its node asks again.

## Test
`every_operator_who_asks_for_the_same_move_is_answered`, a script with forty askers, which failed before.

## Cost
None.

## A second opinion
The reproduction passed again. Nothing else was tried.
