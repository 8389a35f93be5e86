# record-9: two subtrees of one backup applied follow-ups twice

2027-01-09 · backup and restore · current

## How it showed

A model that checked a record of clients' calls against 6e0c0c2c found it. One room paid another during a backup. Both were taken out of that file, and the `restored` dead letters were retried, as the manual said.
129 coins were paid, and 135 arrived (`record_subtrees_pay_twice`).

## Cause

A follow-up stays at its sender until the outcome is known, so a cut can have one that has been applied. In a whole restore its receiver's record stops it. A dead letter's retry has a new id, which no record has.

## Fix

The file has both ends. The command follows each of the subtree's follow-ups through the file's records, also by way of names and forwarding addresses, and leaves out those that had been applied.

Retrying under the first id was turned down. Records are released by a floor, so retrying a later letter first would make an earlier one count as done, and lose it. Each restore also names its records anew.

## Test

`in_place::a_follow_up_that_had_reached_another_subtree_of_its_backup_is_not_sent_again` of the command's tests, which failed before the fix.

## Cost

With `--context`, the command parses the parts outside the subtree too, and holds the records of the subtree's follow-ups in memory.
