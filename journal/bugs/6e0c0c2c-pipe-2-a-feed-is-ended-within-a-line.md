# pipe-2: `loom feed` appends a record to half a line

2027-01-09 · clients · current

**Who found it.** A model that tested the clients and connectors, on real nodes.

**How it showed.** The command wrote 30 records of 900 KB to a file, got SIGTERM whenever the file grew, and was run again. All 30 were acknowledged, but some were in no line that could be read as JSON.

**Cause.** A fatal signal ends a write to a file part-way. `Delivery` cuts half a line off only after an error, and does not look at the file's end when it starts. If the write ended within its first record, the file has no other copy of that.

**Fix.** Not tried yet. A run could begin a new line if the file is not empty.

**Tests.** `pipe_feed_is_ended_within_a_line`, expected to fail.
