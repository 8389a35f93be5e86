# link-8: `loom feed` acknowledged records that lay unread in a socket

2027-01-09 · the command · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** Its output was a socket, as Node's `child_process` makes it, and the reader ended without reading a byte. The command ended with 0, and the consumer's next run got none of the 100 records (P154).

**Cause.** `deliver` waits for a pipe's reader and flushes a file, but takes any other write for a delivery. [field-2](6e0c0c2c-field-2-a-feed-acknowledged-unread-records.md) noted this among its costs.

**Fix.** That of [door-4](6e0c0c2c-door-4-a-feed-through-a-filter.md): nothing is acknowledged unless the output is a file.

**Tests.** `link_feed_into_a_socket`, which now counts records, and not the line of the command's error too. `a_command_whose_reader_stops_early_fails_and_acknowledges_nothing` takes the same branch with a pipe.

**Cost.** As for door-4.
