# K127: most scripts for shrinking disks ran only with an unusual setting

2027-01-09 · disks · current

## How it showed
A model that audited changes to tests found it.

## Cause
When pages came to earn their whole images, the scripts no longer owed any. They were given a setting that keeps every page, and one threshold went from a 20th to a 400th.

## Fix
The shrink during a checkpoint, the disk that another program fills and the only replica now also run with the usual settings, the first with the threshold of a 20th. Their earlier cases stay as they were.

## Test
Those three scripts in `full_disks`. The new cases found no bug.

## Cost
None.
