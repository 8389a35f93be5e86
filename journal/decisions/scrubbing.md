# Scrubbing

2027-01-01 · replication and disks · current

**Problem.** Checksums are checked only by reads, and a follower reads only the pages that a checkpoint changes. So a page of
a player who has left could rot on one copy after another, unseen, until no good one was left.

**Options.**
- *The engine's sweep* already walks all pages, but only at the leader, and not once a shard is idle.
- *A thread in `loom-storage`* would keep the reads off the lanes. But the simulator would not run it, and it would need a new
  way to tell a copy of damage.
- *The copy reads a little when it is polled.* Chosen: 40 lines, no wakeup of its own, and damage takes the path of any other
  read. The price is a blocking read of 32 KiB on the lane, once a second for each copy.

That read is why the pace is so low. Its cost on a cold disk was not measured. An idle copy with no pages does one empty scan an hour.

One bad page makes the copy fetch a whole snapshot. Fetching only that page would be cheaper, but it would have to come from the
same place in the log, and rot is too rare to pay for a second way to repair. A copy without a leader does not scrub: it would give
up its good pages just when they may be needed.

Test, in `loom-replica`: `damage_to_a_page_that_nobody_reads_is_found_and_repaired`. Two simulated storms in three scrub every
few seconds or faster.

## Waiting for a spare copy

A [reading](../runs/2027-01-01-review-findings.md#a-second-reading) found that having a leader is not enough. With three copies left, one that finds rot
gives up its vote and the shard stops, over a page that nobody wanted. The scrub now waits for a healthy copy beyond the quorum.

A leader knows that, and a follower does not. A flag in each heartbeat would have been the freshest, but is a new format between nodes.
Scrubbing only at the leader's command is one too. The directory already lists each shard's healthy copies, for `tolerates`, so the lane
passes that count on. It is late by [400 ms and gossip's time](../../docs/monitoring.md#what-tolerates-says), in which a copy reads one step at most
at the usual pace. Two copies that find rot within that time can also both give up, with only one to spare.

Tests: `the_scrub_waits_while_the_shard_has_a_bare_quorum` in `loom-replica`, and the script
`rot_on_one_of_the_last_three_copies_is_found_only_once_the_others_are_back`.
