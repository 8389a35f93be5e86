# field-9: an upload over a slow link failed

2027-01-09 · backup and restore · current

## How it showed

A model that tested 6e0c0c2c on real nodes found it. 64 MiB at 10 Mbit/s did not reach a stand-in for S3 (`field_s3_slow_upload`).

## Cause

Eight parts shared the link, and each had 30 s.

## Fix

A part has 15 minutes. The library does not show an upload's progress, so the limit can't go by that.

## Test

Only the reproduction, which passes now, as does its control. `cargo test` has none.

## Cost

An upload that hangs is noticed only after that time. A large one still needs about 0.6 Mbit/s.
