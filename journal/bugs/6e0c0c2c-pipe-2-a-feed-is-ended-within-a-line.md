# pipe-2: `loom feed` appends a record to half a line

2027-01-09 · clients · current

**Who found it.** A model that tested the clients and connectors, on real nodes.

**How it showed.** The command wrote 30 records of 900 KB to a file, got SIGTERM whenever the file grew, and was run again. All 30 were acknowledged, but some were in no line that could be read as JSON.

**Cause.** A fatal signal ends a write to a file part-way. `Delivery` cuts half a line off only after an error, and does not look at the file's end when it starts. If the write ended within its first record, the file has no other copy of that.

**Fix.** Before it writes, `Delivery` reads the file's last byte, and begins a new line unless that ends one. If it can't read the file, it begins one too. The half line stays, and its record follows whole. Cutting it off would be tidier, but the text may be another program's, or another run's that is still writing.

**Tests.** `pipe_feed_is_ended_within_a_line`, and `each_record_has_a_line_of_its_own_however_the_file_ended`.
