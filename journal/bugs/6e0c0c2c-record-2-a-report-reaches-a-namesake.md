# record-2: `#[on_rejected]` ran in the sender's namesake

2027-01-09 · timers, follow-ups, tasks and names · current

## How it showed
A model that tested real nodes found it. A sender changed owner or was deleted, and a new context at its path got its refund (`record_namesake_gets_report`, `record_namesake_gets_report_of_deleted`).

## Cause
The report asked only whether some context was at the sender's path.

## Fix
A pending follow-up has its sender's id, and so has its dead letter. The report runs in that context, goes after it, or is kept as a dead letter. See [the design](../decisions/a-context-is-its-identity.md). A follow-up that an earlier release stored has no id, and still goes by the path.

## Test
`namesakes::a_rejection_goes_after_its_sender_past_a_namesake` and `the_rejection_of_a_deleted_sender_is_kept_though_it_has_a_namesake`, among the API's tests.

## Cost
Eleven bytes for each pending follow-up.
