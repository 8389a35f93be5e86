# member-2: a zone could hold three of six voters

2027-01-09 · replication · current

## How it showed
A model found it on real nodes. A zone was lost during a drain, and shards had no leader for good.

## Cause
A replacement passed through six voters with a quorum of four, and the old and the new replica could share a zone or a machine.

## Fix
That step is a joint membership, with three of the old five and three of the new. See [the design](../decisions/one-history.md).

## Test
`a_zone_or_any_two_machines_may_be_lost_at_each_step_of_a_replacement` in `crates/replica/tests/group/former_members.rs`, which failed first, and the checks in `member_changes.py`.

## Cost
The assertion at each commit counts two sides. `tolerates` still counts four of six, so it can be too low for that moment.
