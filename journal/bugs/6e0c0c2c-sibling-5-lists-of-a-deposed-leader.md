# sibling-5: a deposed leader listed dead letters from old state

2027-01-09 · operations · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** By reading: a leader that was cut off listed its shard's dead letters, and the shard was not among the missing.

**Cause.** Dead letters, parked tasks and `find` were read from the engine's pages, with no proof that it still led or that those writes would commit.

**Fix.** The lane keeps such rows back until the shard has committed one more batch in the same term, as for a query (`control/confirmations.rs`). After 800 ms it sends the others' rows without them.

**Tests.** `operations::a_leader_that_may_be_deposed_gives_no_list_as_its_shards` in the simulator.

**Cost.** One entry in each shard's log for each page of a list. A shard whose commits take over 800 ms is listed as missing.
