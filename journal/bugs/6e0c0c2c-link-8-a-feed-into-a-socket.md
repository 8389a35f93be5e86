# link-8: `loom feed` acknowledged records that lay unread in a socket

2027-01-09 · the command · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** Its output was a socket, as Node's `child_process` makes it, and the reader ended without reading a byte. The command ended with 0, and the consumer's next run got none of the 100 records (P154).

**Cause.** `deliver` waits for a pipe's reader and flushes a file, but takes any other write for a delivery. [field-2](6e0c0c2c-field-2-a-feed-acknowledged-unread-records.md) noted this among its costs.

**Fix.** Not fixed yet.

**Tests.** `link_feed_into_a_socket`, expected to fail.
