# backup-1: a long download from S3 failed

2027-01-09 · backup and restore · current

## How it showed

A model that tested 6e0c0c2c on real nodes found it. A backup that needed 210 s over a steady link could not be restored (`backup_s3_long_download`).

## Cause

The library ends a request after 30 s, and resumes it only within the first 180 s.

## Fix

A download now fails after 30 s of silence instead. The command resumes it for as long as each try gets further.

## Test

Only the reproduction, which passes now, as does its control. `cargo test` has none.

## Cost

None.
