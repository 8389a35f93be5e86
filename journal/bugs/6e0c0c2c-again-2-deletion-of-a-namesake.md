# again-2: a namesake's deletion let a restored timer pay again

2027-01-09 · backup and restore · current

## How it showed

A model that tested [restores in place](../decisions/restores-in-place.md) on real nodes found it. A pet went to another town, and a namesake was made and deleted at its old address. Its timer paid an outsider, and did so again after the restore (`restore_timer_after_a_namesakes_deletion`).

## Cause

A timer is spared its mark if it was due after its context's deletion. The last deletion at the address was taken for that, whoever it had deleted.

## Fix

The deletion counts only if it recorded the identity of the context that is restored.

## Test

`in_place::the_deletion_of_a_namesake_does_not_show_that_a_timer_never_fired` of the command's tests.

## Cost

A deletion that was recorded without an identity spares no timer.
