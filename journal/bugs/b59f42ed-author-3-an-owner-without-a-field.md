# author-3: a unique context was lost to its name under an owner without a field for it

2027-01-10 · names · current

## How it showed
A model that wrote handlers from the manual made a sailor on a boat that had no `Children<Sailor>`. A retry window after the boat had changed owner, `cx.address_of` gave `None`.

## Cause
`cx.create_unique` went by the kind's `owner` list. Everything that changes an owner or deletes it finds the descendants by fields, so the directory was not told.

## Fix
`cx.create_unique` follows the fields from the root down the new path, and fails the handler, before it has changed anything, with the field to add. Nothing else can create a context without a field. Refusing such an application at its start would also have refused those that list an owner which they never use.

## Cost
An application that made such contexts must add the field. The directory then hears of the later changes of those that exist.

## Test
`nothing_is_created_beneath_an_owner_that_has_no_field_for_it` in `testing/api`, and the check `name_under_an_owner_without_a_field_follows_it`.
