# author-4: `cx.create_unique` changed an owner before its upgrade

2027-01-10 · upgrades · current

## How it showed
A model deployed an upgrade that counts a region's accounts. The first sign-up afterwards was counted twice.

## Cause
The root added the child to the owner's list without entering the owner, whose type it did not know.

## Fix
The walk down the fields that [author-3](b59f42ed-author-3-an-owner-without-a-field.md) needs gives the owner's type, and the owner is upgraded first.

The runtime's other writes were read for the same mistake. `delete_self_if` took a child from an owner that had not been upgraded, and now upgrades it first. Visits enter their context. A restore checks the owner's version in the event that lists a child. The directory's follow-ups, and its buckets and the feeds under the root, are nothing that an upgrade can see.

## Cost
A child's `delete_self_if` now waits or fails with its owner's upgrade.

## Test
`an_owner_is_upgraded_before_it_gains_or_loses_a_child_without_a_handler_of_its_own` in `testing/api`, and the check `owner_is_upgraded_before_it_gains_a_unique_child`.
