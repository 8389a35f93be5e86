# live-6: one feed's outage dropped the records of another

2027-01-09 · authors and clients · current

## How it showed
A model that tested live games found it on real nodes. While one feed's node was paused, a feed within reach lost 100 of 100 records.

## Cause
All feeds of a shard shared one carrier, and so one allowance of 128 MiB.

## Fix
Each feed has its own carrier. What the former carrier holds is still delivered, as any follow-up is. Shares of one allowance were rejected, since a feed would then keep less than the manual says.

## Test
`a_feed_that_is_out_of_reach_takes_no_room_from_another`. The check is `live_outage_of_another_feed`.

## Cost
A shard may hold 128 MiB for each feed that it can't reach.
