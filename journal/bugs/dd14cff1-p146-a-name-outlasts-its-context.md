# P146: a deleted context's name outlasts a short `--erase-within`

2027-01-09 · disks · current

**Who found it.** A model that searched the nodes' files for markers.

**How it showed.** With `--erase-within` 8 s, a deleted context's name was on disk after 120 s, and gone by 200 s.

**Cause.** Storage is not late: the name is still live data. A deletion records its end in the page of the context's address, whose key is the path. The sweep keeps that record for a retry window, and at least 120 s (`KEPT_FOR` in `incarnations.rs`).
Only then is the page removed, and `--erase-within` begins.

**Fix.** Not fixed. The record can't go sooner: a subscriber that resumes within that time is promised its own context's end, and follow-ups need the record to tell a namesake. Both look it up by the path.
It could be kept under a digest of the path. But moves, backups and the sweep find an address's pages by their prefix, so that takes a new data format. It was not tried.

**Tests.** `a_deleted_contexts_name_goes_as_soon_as_its_state` is expected to fail. `a_deleted_context_leaves_an_idle_shard_and_the_rest_stays` shows that the name goes when outputs do.

**Cost.** None yet.
