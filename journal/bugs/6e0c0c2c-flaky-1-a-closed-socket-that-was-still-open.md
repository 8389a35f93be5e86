# flaky-1: a test took a dropped socket for closed

2027-01-09 · tests · current

**Who found it.** CI.

**How it showed.** `clients_that_have_left_get_no_handshake_and_slow_ones_keep_nobody_out` gave a handshake to a client that it had dropped.

**Cause.** The test was wrong. A test of the settings starts processes from the same program, and each shares all open sockets until its `exec`. The client's socket was then still open, so the node was right to serve it.

**Fix.** The test waits until the end of the stream has arrived. Its assertions are unchanged.

**Tests.** The two tests were run together 600 times on a busy machine. The old one failed 22 times, and the new one never.

**Cost.** None.
