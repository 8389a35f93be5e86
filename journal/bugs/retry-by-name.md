# A retried dead letter went to the path that its name once had

2027-01-02 · timers, follow-ups, tasks and names · current

## How it showed

A letter by name became a dead letter. Its receiver was deleted, and signed up elsewhere. The retry came back with `no_such_context`.

| reproduction | before | after |
| --- | --- | --- |
| `features_retry_by_name` | fails: Bob has read 0 letters; dead letters: ['no_such_context'] | passes: Bob has read 1 letters; dead letters: [] |

## Cause

A dead letter keeps its last redirect, which for a name is the alias's answer of that time.

## Fix

`apply_remedy` drops the redirect of a follow-up that was sent to the directory, so the retry asks the alias again.

## Test

`a_dead_letter_that_was_sent_by_name_is_retried_by_name` in `crates/cli/tests/commands/subtrees.rs`. It fails without the fix.

## Cost

None.

## A second opinion

The reproduction passes. By reading, nothing was found against the fix.
