# place-4: a restored visit's end paid again through another shard

2027-01-09 · backups · current

**Who found it.** A model, by reading the code of restores.

**How it showed.** An `#[on_leave]` called a child on another shard, whose follow-up left the subtree a second time.

**Cause.** A run had the mark only while that handler ran. Its calls to other shards are sent after the run.

**Fix.** Each call keeps the mark of the part of the run that made it, and that is part of the call's key.

**Tests.** `repeats::the_end_of_a_visit_is_held_on_other_shards_too`, which failed before.

**Cost.** Eight bytes of memory for each call between shards.
