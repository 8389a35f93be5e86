# engine-10, features-9: a counter that passed `i64::MAX` could not be read

2027-01-02 · deploys and values · replaced by [A counter keeps its exact sum](a-counter-keeps-its-exact-sum.md)

## How it showed
`Counter::add` promises to wrap. After `i64::MAX + 1`, `get` and `take` failed as unreadable state, and the counter vanished from mirrors.

| reproduction | before | after |
| --- | --- | --- |
| `engine_counter_wraps` | 9223372036854775807 + 1 reads as handler_failed | 9223372036854775807 + 1 reads as -9223372036854775808 |
| `features_counter_wraps` | reading it: handler_failed; a timer that reads it is postponed | reading it: -9223372036854775808; a timer that reads it has run |

## Cause
`write_counter` stored such a sum as a `u64`.

## Fix
It wraps at both ends of `i64`. A sum that an earlier release stored as a `u64` is wrapped when it is read, inspected or mirrored.

## Test
`a_counter_wraps_at_both_ends` and `a_sum_that_an_earlier_release_left_beyond_the_upper_end_is_read_as_wrapped`, in the runtime. Both failed before.

## Cost
None. Old cells are still read.

## A second opinion

`engine_counter_wraps` passes. Nothing else was tried.
