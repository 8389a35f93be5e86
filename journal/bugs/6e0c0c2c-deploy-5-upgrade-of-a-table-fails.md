# deploy-5: the upgrade of a table failed for good

2027-01-09 · authors and clients · current

## How it showed
A model that tested deploys found it on real nodes. After two publishings, a correct upgrade was rejected, and with it every event of the root.

## Cause
The check that an upgrade has converted a field took any cell on a table's first side for unconverted, and never looked at the second.

## Fix
It reads both sides with the table's own types. `cx.former` now binds a table by the name that it is given, so an upgrade can empty a renamed one.

## Test
`each_step_of_an_upgrade_converts_what_the_one_before_has_published`, `an_upgrade_that_leaves_old_rows_fails` and `an_upgrade_renames_a_table`. The check is `deploy_shared_upgrade_fails`.

## Cost
An upgrade that left old rows on the second side used to pass, and now fails.
