# ops-7: a restore made an empty twin of an owner that had left

2027-01-09 · backup and restore · current

## How it showed

A model that tested 6e0c0c2c on real nodes found it. A pet changed owner, and its bag was restored at the old path. An empty second pet then took the payments for the first (`ops_restore_makes_a_second_owner`).

## Cause

A missing owner was created, unless its name was unique.

## Fix

The [search for contexts that have left](6e0c0c2c-restore-5-context-exists-twice.md) covers the subtree's owners. If the file lacks a missing owner, any namesake that has changed owner is named.

## Test

`in_place::an_owner_that_has_left_is_created_again_only_if_the_operator_agrees` of the command's tests.

## Cost

With a subtree's own backup, the command may ask about a mere namesake.
