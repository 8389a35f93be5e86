# Deletions freed nothing on full disks

2027-01-08 · storage · current

**How it showed.** `disks_that_are_full_of_pages…` once never recovered, in a trial that sent lazy followers their entries every 40 ms. Of about 90 runs with other seeds and delays, one did the same.
Its log showed that cleaning had ended, while the segments still held all that had been deleted.

## Three causes
1. **A short delta hid what it had removed.** Deleting a context clears its cells and puts one. If the engine has no room to image the page, or its term ends first, the store writes that as a delta.
   The store looks beneath such a delta only if the disk is full at that moment, and this disk was hovering at the bound. Later searches took only pages whose deltas were large.
2. **Segments were too large to clean.** They took 1/128 of a lane's disk, up to 64 MiB, but the reserve ends at 256 MiB a replica. By arithmetic, a single node's full disk could thus copy 32 MiB at most, and clean no such segment that was over half live.
3. **An idle shard gave up for good** after three passes that freed less than a block each, even if they had only lacked room. Any batch starts it again.

The run had the first. The others were found by reading.

## The fixes
- The search on a full disk now builds each page that has a delta, about 2 MiB of them a checkpoint, and folds those that have shrunk by an eighth. It reads no image while all events wait for the checkpoint.
- A segment takes at most a sixteenth of the reserve. That changes nothing for a lane with four replicas or more, or with up to 2 GiB. A single node's large shard has up to four times as many segments, whose cost was not measured. Older segments keep their size until a renewal.
- While a manifest shows garbage, an idle shard tries again, with pauses that double up to 13 s. Any fall in the garbage counts as progress.

**Not taken.** Looking beneath every delta that removes something would read most pages at each checkpoint, and miss a put that shortens a value. A larger reserve would take room from every single node.

## Tests
Each of these failed before its fix:
`full_disks_get_back_what_short_deltas_removed_before_they_were_full`,
`full_disks_are_rid_of_garbage_that_is_thinly_spread_over_the_largest_segments` and
`an_idle_shard_cleans_full_disks_that_at_first_had_no_room_for_it`.
