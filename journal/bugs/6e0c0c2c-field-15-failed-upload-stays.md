# field-15: a failed upload's parts stayed in the bucket

2027-01-09 · backup and restore · current

## How it showed

A model that tested 6e0c0c2c on real nodes found it. A stand-in for S3 refused the later parts, and kept the first (`field_s3_failed_upload_stays`).

## Cause

An upload was aborted only if it failed after its last part had been sent.

## Fix

Every failure aborts it.

## Test

Only the reproduction, which passes now, as does its control. `cargo test` has none.

## Cost

None. A command that is killed still leaves its parts.
