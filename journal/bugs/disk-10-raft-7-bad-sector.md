# disk-10, raft-7: An unreadable sector was never repaired, and at a leader it stopped the repair of others

2027-01-02 · disks · current

## How it showed

One block of a segment gave EIO at every read. At a follower nothing happened, and the replica counted as healthy. At the leader, a node that had lost its disk was never rebuilt.
If the preferred leader could read nothing at all, a dead replica was never replaced.

## Cause

- EIO was `Unavailable`, which is retried without end. The scrub dropped its pass and rested for an hour.
- A failed read for one follower ended the leader's round, so those after it got nothing, not even heartbeats.
- A preferred leader that won and could not serve published no record, and so got no strike. It was handed the lead every 2 s, and each new term began the grace for dead replicas afresh.

## Fix

- A read that the device fails is `DiskError::Unreadable`, with its place. A lack of memory or of descriptors is not. The replica logs it, and reads that place again every second
  (`replica/bad_sector.rs`). One success ends the matter.
- Failures count towards damage only while the shard can spare the replica. A leader gives up after five, and the followers after 8, 11, 14 and so on. So if a shared volume fails
  everyone's reads, each hears of the last before its own turn, and a quorum stays. A leader that can't be spared hands over.
- The scrub repeats a failed step. At an only replica it goes on to the next segment.
- Each follower is fed on its own, and gets its heartbeat in any case.
- A new leader gives the preferred leader a strike if that was healthy, does not lead, and a term has gone by without a record. Its probation then soon outlasts the grace.

## Test

The group tests `a_bad_sector_that_nobody_reads_is_found_and_repaired` and `a_leaders_bad_sector_holds_up_neither_commits_nor_the_repair_of_others` fail when `Unreadable` is treated as it was.
`reads_that_fail_everywhere_for_a_while_leave_a_quorum` and `a_read_that_fails_for_a_few_seconds_is_no_damage` guard the other side. The script
`a_dead_replica_is_replaced_though_the_preferred_leader_cannot_read` failed until the strike was added.

| check | before | after |
| --- | --- | --- |
| `disk_bad_sector_scrub` | nothing was rebuilt in 40 s (the checking model's run) | the replica was rebuilt |
| `disk_bad_sector_snapshot` | the cluster tolerates 1 after 20 s | all four were rebuilt |
| `raft_bad_sector` | it tolerates 1 after 90 s (the checking model's run) | it tolerates 2 after 6 s |

## Cost

Reads that fail at all nodes for over five seconds can now cost a shard its spare replicas, until they have been rebuilt. The repeated read is made on the lane, like the scrub's.
A split vote while another replica stands in for a healthy preferred leader also counts as a strike. A node still does not start if it can't read its log.

## A second opinion

`disk_bad_sector_scrub` and `disk_bad_sector_snapshot` pass, but the staggered tries broke. All reads of segments failed at five real nodes for 35 s. Three replicas gave up within 12 s, and the shard
had not served 40 s after the reads worked again. Followers judged by the cluster's record of who is healthy, which a leader that can't read does not renew. The group test told them at once.

So the tries are no longer staggered. After five, a replica says in its acknowledgements that it has a bad sector. The leader lets one at a time give up, itself first, and only while the other voters make a healthy quorum.
`reads_that_fail_everywhere_leave_a_quorum_even_if_the_cluster_takes_all_for_healthy` failed before. In three more runs of the same outage two replicas gave up, and the shard served again by itself.
It costs a byte in each `append` and `ack`.
