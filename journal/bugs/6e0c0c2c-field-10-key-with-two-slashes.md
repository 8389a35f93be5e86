# field-10: one unrelated key failed all backups to its place

2027-01-09 · backup and restore · current

## How it showed

A model that tested 6e0c0c2c on real nodes found it. Another program's key had `//` in it, in a stand-in for S3 (`field_s3_key_with_two_slashes`).

## Cause

The whole prefix was listed, and the library fails a listing at a key that it can't parse.

## Fix

Only names that begin with a digit are listed, and of those only the folders that are named after a date.

## Test

Only the reproduction, which passes now, as does its control. `cargo test` has none.

## Cost

A listing takes ten requests, and one for each series. A series whose folder was renamed in a bucket must still begin with its date.
