# ops-4: the listing of parked tasks missed a traveller

2027-01-09 · tasks · current

**Who found it.** A model, by reading the code and the manual.

**How it showed.** A context went to a path that the listing had passed. The command said `Retried: 0`, and succeeded.

**Cause.** A listing is no snapshot, neither across pages nor across shards.

**Fix.** Each shard counts the parked tasks that come to its addresses, and says if an intent is bringing one. The command lists again until that sum has stood still around a whole listing. A snapshot would have read the whole subtree.

**Tests.** `tasks::a_retry_of_all_misses_no_task_that_goes_to_where_the_listing_has_been`.

**Cost.** Two more requests. If parked tasks that it leaves alone never rest, the command fails after 16 listings, and says what it has done.
