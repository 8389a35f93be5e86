# door-4: `loom feed` through a filter lost records

2027-01-09 · the command · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** With `| filter | loader`, a loader that failed lost all 100 records, and `loom` ended with 0.

**Cause.** The command sees only that the filter has read them. No writer of a pipe can see further.

**Fix.** Only a file's records are acknowledged, once they are on disk. Into anything else the command prints them, acknowledges none, and fails with the way that is right. Refusing before printing was rejected: a job that ignores the first exit code of its pipeline would load nothing, and its records would expire. A write that fails is also cut off the file again, since half a line would spoil the next run's first record. No test covers that.

**Tests.** `a_command_whose_reader_stops_early_fails_and_acknowledges_nothing`, and `door_feed_through_a_filter`.

**Cost.** A consumer in a pipeline gets the same records on every run until it is changed to use a file.
