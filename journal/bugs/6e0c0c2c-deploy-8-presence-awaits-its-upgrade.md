# deploy-8: deleting a context read its visits before its upgrade

2027-01-09 · authors and clients · current

## How it showed
A model that tested deploys found it on real nodes. Deleting a room failed if its map was yet to become a `Presence`, and ran no `on_leave` if its `Presence` was yet to be renamed.

## Cause
The context was upgraded only once a visit had been read from the present field.

## Fix
It is upgraded first, if any field that is a `Presence` in some build has entries. Upgrading always would keep a context whose upgrade fails from being deleted.

## Test
`a_context_is_upgraded_before_its_visits_are_ended`. The checks are `deploy_presence_deleted` and `deploy_presence_renamed`.

## Cost
None.
