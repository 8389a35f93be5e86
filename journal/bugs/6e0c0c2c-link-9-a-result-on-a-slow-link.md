# link-9: a large result never crossed a slow link

2027-01-09 · clients · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A result of 700 KB takes 14 s at 50 KB/s. Rust and TypeScript had it after about 31 s. Python and C# had no outcome after 150 s, and 30 and 16 connections (P122).

**Cause.** In Python, the call is overdue when the first grace ends, so its node is suspected, and the client opens a spare primary. That settles while idle, which ends the longer grace. The call goes there, and its silence sets the count of stalls back to none. C# has the same rules, but was not traced.

**Fix.** Not fixed yet.

**Tests.** `link_result_never_crosses_a_slow_link`, expected to fail.
