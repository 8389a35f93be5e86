# K151: a backup to S3 relied on a damaged object

2027-01-09 · backup and restore · current

## How it showed

A model found it by reading 6e0c0c2c, and another showed it against SeaweedFS. One bit of a series' first object was flipped. The next backup succeeded, and could not be restored (`restore_known_s3_series_is_damaged`).

## Cause

In a bucket, only an earlier file's length was checked. Its parts were known from a file of digests beside it.

## Fix

The earlier files are read whole, in a bucket as in a directory, and the digests are made from what was read. The files of digests are gone, and those of 6e0c0c2c are ignored.

Comparing ETags would spare the download. But it trusts the server about the bytes that it holds, and copying a series changes them.

## Test

`places::a_backup_relies_on_no_damaged_object_of_a_real_s3_server` of the command's tests, which failed before the fix.

## Cost

Each backup to S3 downloads its series, which is up to about twice a whole backup. A provider may charge for that traffic.
