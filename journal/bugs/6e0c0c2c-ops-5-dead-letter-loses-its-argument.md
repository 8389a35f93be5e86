# ops-5: a retried dead letter lost an argument that was retired since

2027-01-09 · backup and restore · current

## How it showed

A model that tested 6e0c0c2c on real nodes found it. A payment of 500 was a dead letter when its argument was renamed. Its retry ran without the coins (`ops_dead_letter_loses_its_argument`).

## Cause

An author who retires an argument waits for timers and follow-ups to end. Dead letters never end, and the retry did not look at their arguments.

## Fix

A retry is refused if a running build has retired an argument for which the letter has a value, unless it has `--drop-retired`.

## Test

`restored_builds::a_dead_letter_loses_a_retired_argument_only_if_the_operator_agrees` of the command's tests.

## Cost

`retry --from` stops at such a letter, and names it.
