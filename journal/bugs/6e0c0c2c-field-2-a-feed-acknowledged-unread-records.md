# field-2: `loom feed` acknowledged records that nobody had read

2027-01-09 · the command · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** `field_feed_into_a_loader_that_fails` and `field_feed_into_head`: the next run did not get the records, and the first ended with 0.

**Cause.** A write to a pipe succeeds as soon as the kernel has the bytes.

**Fix.** A batch is acknowledged once the pipe is empty, or the file is flushed. Its last line break is written only after the rest has been read, so a reader that takes a whole buffer and stops, as `head` does, acknowledges nothing.

**Tests.** `services::a_command_whose_reader_stops_early_fails_and_acknowledges_nothing`, which failed before.

**Cost.** A few milliseconds, or one flush, for each batch. A reader that fails after it has read everything still can't be noticed, nor one behind a socket.
