# deploy-4: a table was read in the wrong version

2027-01-09 · authors and clients · current

## How it showed
A model that tested deploys found it on real nodes. A sword of 300 copper cost 3 at a new node before the root's upgrade, and 30,000 at an old node after it.

## Cause
A shard's copy did not say which version had written it, and reading one did not upgrade the root.

## Fix
A revision has the root's version, and each table the version that published it. A new build's reader gets `unavailable`, and its shard has the root upgraded. An old build's reader waits if a later version has published that table.
See [the design](../decisions/editions-of-tables.md).

## Test
`no_build_reads_a_table_in_the_form_of_another_version`, `the_event_that_upgrades_the_root_reads_the_converted_table` and `prices_hold_while_nodes_are_killed_and_replaced_amid_publishing`. The check is `deploy_shared_unconverted`.

## Cost
In a deploy that raises the root's version, new nodes read no table until the root is at a new node, and for about a second more. A call between shards has one more byte.
