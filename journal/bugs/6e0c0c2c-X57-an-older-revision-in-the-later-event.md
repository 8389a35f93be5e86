# X57: the later of two events saw older shared tables

2027-01-09 · deploys · current

**Who found it.** A model, by reading the code and the manual.

**How it showed.** In the simulator, an event across shards read a price at one tower and stayed open. The next revision took effect there, and a local event saw it and got the earlier stamp.

**Cause.** Reading a table took no lock, and only the coordinator looks at its revision again before it commits.

**Fix.** An intent that has read a table locks its revision at that context. A reader of a later one waits for it. Readers of one revision never conflict, and a page without locks is not looked at.

**Tests.** The script `the_later_of_two_overlapping_events_at_a_context_sees_no_older_revision`.

**Cost.** One lock in each such intent.
