# K90: a first copy went no faster than the disks

2027-01-09 · outputs and mirrors · current

## How it showed
A model that tested gateways found it. With commits of 200 ms, a view of 64 MiB took over 10 s to start.

## Cause
Eight slices waited for each commit.

## Fix
The gateway shows nothing of an incomplete first copy, so only its last slice waits for a commit. The window of eight now goes by what the gateway has received, which also suits a slow link.

## Test
`a_huge_view_has_its_first_update_in_time`, which was expected to fail.

## Cost
One request for each four slices. The rendering of millions of entries takes as long as before.
