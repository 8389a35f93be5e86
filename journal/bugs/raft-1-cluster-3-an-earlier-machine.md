# raft-1, cluster-3: a node that returns to its earlier machine voted with an old disk

2027-01-02 · replication · current

## How it showed
A node's name moves to a spare machine, and later back to its first, which has not rebooted. That is one old disk. With two
laggards it elected a leader that lacked confirmed events, and the two replicas that held them never rejoined.

| reproduction | before | after |
| --- | --- | --- |
| `raft_old_machine` | "of 10 confirmed events, three nodes show: 0; with all five back: 0" | "three nodes show: no outcome; with all five back: 10" |
| `cluster_return_to_old_machine` | "101 was confirmed; with n2 to n4 up a read got 1, and with all five 1" | "with n2 to n4 up a read got no outcome, and with all five 101" |

## Cause
The rollback guard is local to a machine. It vouched for the old disk, although another disk had acknowledged under that name since.

## Fix
The group remembers each member's *lineage*, the random number that a replica draws whenever its disk is not proven intact.

- The entry that fences a recovering replica names its node and lineage. The first entry of a recovery election names all its voters'.
  Manifests carry the latest for each member, and at a start the entries beyond the known commit are searched for more.
- Every message carries its sender's lineage. A vote or an acknowledgement from any but the last in the receiver's log is dropped.
  The entry is committed without the node, so any quorum with that node has another member that holds it, and so has the winner.
- A `status` tells the receiver how its node last rejoined. A trusted replica that finds a later entry with another lineage begins a
  new generation and lineage. It is stale if that entry is known to be committed, and unverified otherwise.

Two simpler forms would have been wrong. If every superseded replica went stale, three nodes that were started with wrong disks
and were fenced without a quorum would need a salvage once their right disks were back. And if a leader named whatever lineage it last
heard, a late message from a dead process would make the living one stale. So a new lineage must first echo a heartbeat from
after its node's last entry.

A follower that finds another term at an entry that it has committed no longer passes over that. See
[cluster-2](cluster-2-cluster-7-disks-from-before-a-salvage.md).

## Test
In `crates/replica/tests/group/lineages.rs`. These failed before the fix, with a leader that had lost a confirmed write:
`a_node_that_returns_to_its_earlier_machine_does_not_elect_a_replica_that_lacks_writes`, `the_vote_of_an_earlier_machine_counts_for_nothing_…`,
`a_lineage_counts_from_when_its_entry_is_in_the_log_…`, `a_recovery_election_records_the_lineages_too`, and in `random.rs`
`no_confirmed_write_is_lost_when_nodes_return_to_earlier_machines`. These fail with their one rule taken out:
`an_idle_checkpoint_does_not_lose_a_lineage_…` and `a_late_request_to_rejoin_does_not_count_against_a_later_lineage`.
`the_formats_stay_as_they_are` reads a manifest's old bytes, as a record and as an entry.
That random test passed 11,300 further seeds, and the two older ones 6,000 each.

## Cost
- Each message between replicas is up to 10 bytes longer, a `status` about 30, and a manifest about 22 for each member.
- A rejoin in a new lineage takes one more round trip. A start reads the entries beyond the known commit.
- There is a new kind of log entry, and manifests have a new last field. Old manifests are still read; an old build can't read the new.
- A change of machine that was made under an older build is not on record, so that first machine's disk must still be wiped.

## A second opinion
Both reproductions passed again. No way round the lineages was found. `a_replica_whose_own_log_names_another_lineage_of_its_node_is_no_longer_trusted` now fails
if `review_own_log` is taken out. The golden bytes are as strict as before: the old manifest's are still there, and must decode to the same value.
