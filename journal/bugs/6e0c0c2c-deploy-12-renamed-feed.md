# deploy-12: the records of a renamed feed could not be read

2027-01-09 · authors and clients · current

## How it showed
A model that tested deploys found it on real nodes. A build that renamed a feed was let in, and three confirmed records could be read under neither name.

## Cause
The stored schema had no feeds, and a gateway knew only those of its own build.

## Fix
The stored schema names each feed, and a build that lacks one must retire it. That does not help with the schemas of earlier releases, so any feed that has records can also be read and acknowledged, whatever the build.
The schema also says how much a feed keeps, and a node keeps the most that any running build would.

## Test
`a_build_that_lacks_a_feed_is_refused_unless_it_retires_that`, `an_old_node_keeps_records_for_as_long_as_a_new_one_would` and `a_consumer_reads_and_acknowledges_a_feed_that_the_build_lacks`. The check is `deploy_feed_renamed`.

## Cost
A kind with a feed has a new digest.
