# flaky-3: tests gave their servers ports that anybody could take

2027-01-10 · tests · current

**Who found it.** CI.

**How it showed.** In `a_backup_relies_on_no_damaged_object_of_a_real_s3_server`, the first PUT failed eleven times in 2 s with `SendRequest`.

**Cause.** The test listened on port 0 eight times, closed the listeners, and gave their numbers to the S3 server. That takes over 2 s to bind the last, and meanwhile the kernel hands them to whoever asks. Of 100 such starts, eight at a time, 3 lost a port.

A stranger that takes the S3 port, reads a request and hangs up gives CI's error word for word. With any other port taken the server ends, and the error differs. The server's output was thrown away, so who took the port in CI is not known.

**Fix.** Servers get their ports as local clusters do: outside the kernel's range, and claimed by the UDP port of the same number. That is `loom_local::Port` in Rust and `testing/harness/ports.py` in Python. The same mistake was in:

- the checks' S3 server, Prometheus, and the meeting of `play`'s parts;
- the nodes and HAProxy of the clients' suite;
- the black-box checker, whose ports lay among those of local clusters, unclaimed even while a node was down;
- `access_dev_answers_any_page`, which now lets `dev` choose;
- the warehouse's PostgreSQL, which now has a loopback address of its own.

The Rust tests also wait for a stored object, not for an open port, and show the server's log if it does not start.

**Tests.** The tests named above, with unchanged assertions. With claimed ports, 400 of 400 starts of the S3 server stored their first object.

**Cost.** `Port` is public.
