# sibling-1: an upgrade undid a confirmed publishing

2027-01-09 · authors and clients · current

## How it showed
A model found it while looking for the siblings of other bugs. A price was raised, the node ended at once, and the next build's upgrade converted the price from before.

## Cause
The root read its shard's copy, which lags by about a second. Three more faults came of that or lay beside it:

- The second step of an upgrade over two versions read the rows from before the first.
- Of three events in a row that each read a price and published it raised, two were undone.
- An upgrade published the rows of an older draft as they were.

## Fix
An upgrade reads the root's own cells. Any other event of the root that has read an older edition of a table waits before it stages or publishes that table.
Letting every event of the root read its cells was rejected, since the contexts that it calls would see another revision.

An upgrade that stages or publishes drops the older draft, and the table then can't be published until `discard_draft` is called. Failing the upgrade instead would stop the whole root for an upload that was given up long ago.

## Test
`an_upgrade_converts_what_was_published_just_before_the_nodes_ended`, `events_that_publish_what_they_make_of_a_table_do_not_undo_each_other`, and the API's `changed_tables`. The check is `deploy_shared_publishing_undone`.

## Cost
Events that read and publish one table run about twice a second. A read by a child on another shard is not noticed.
