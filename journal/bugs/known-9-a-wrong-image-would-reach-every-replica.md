# known-9: a wrong page image would reach all five replicas

2027-01-02 · disks · current

This is a risk, and no bug has been shown. A leader makes the images of a checkpoint and its followers store them, so a fault in making one would be copied to all. The review found no way to a wrong image, and asked that its guards go on passing.

The simulator checks every image against a replay. The guards are now part of the project: `crates/engine/tests/storm.rs` is an ordinary test, and `.ci/run` ends with `engine_model`, `features_soak`, `disk_power_five`,
`disk_power_one`, `disk_power_can_fail` and `disk_errors_in_pages`, which only report. All held at 52a101c, after the last change to checkpoints.

Nothing was changed for it, so it costs nothing. Nothing checks an image in production, as [the limits](../../docs/known-issues.md) say.
