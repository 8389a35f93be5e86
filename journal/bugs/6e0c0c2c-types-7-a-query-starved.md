# types-7: a query starved while a ranking that it did not read was written

2027-01-09 · events · current

**Who found it.** A model that tested real nodes, and had written none of the code.

**How it showed.** Four clients scored on a board of 1.1 million entries, and an audit of the guilds beside it had no outcome in 28 s.

**Cause.** As in [core-5](6e0c0c2c-core-5-an-audit-starved.md). But writes all over a page do make its copy take memory, and so do writes to many small pages. No try was likelier to end than the last.

**Fix.** A shard tells a read that its snapshot has outgrown the memory. After two such losses the read takes locks, with its old priority. The longest of 47 audits took 0.5 s.

**Rejected.** A first version counted every lost snapshot. That shortened waits on a lossy link to under 10 s in two runs of four. But two lapsed barriers would then have had an audit lock the whole world.

**Tests.** `a_read_whose_snapshots_never_fit_their_memory_ends`, and the check `types_audit_starves`.

**Cost.** Writers of what such a read has read wait for its end, and its pages stay in memory until then, as those of any event do.
