# twin-2: the report of an old follow-up reached a namesake

2027-01-09 · timers, follow-ups, tasks and names · current

## How it showed
A model that tested an upgrade on real nodes found it. 6e0c0c2c left a follow-up pending. After the upgrade its sender changed owner, and `#[on_rejected]` ran at a namesake (`twin_old_report_at_namesake`).

## Cause
What an earlier release stored names no context, and was taken to be for whoever had the address. The same held for its receiver, for old dead letters and for old visits' tickets.

## Fix
Earlier releases record no successions, so all that they stored is older than every succession. It now gets the earliest postmark, and is for the context that had the address before the first.
A namesake that came before the upgrade can't be told apart, since nothing says when it came.

## Test
`an_old_follow_up_and_its_report_are_not_for_a_later_namesake`, among the engine's tests.

## Cost
An old dead letter needs `--to` to reach a context that has replaced its receiver since the upgrade, as a new one does.
