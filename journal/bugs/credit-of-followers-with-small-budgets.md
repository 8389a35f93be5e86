# Followers with small budgets hold up checkpoints, or fall behind for good

2027-01-02 · replication · current

## How it showed

Two smaller findings of the review of replication.

1. Followers with under 80 MiB for each lane were sent no images by a leader with more, until its events had to stop.
2. A follower whose own log had used up its credit was sent neither the manifest that would trim that log, nor a snapshot.

## Cause

1. The leader kept 512 KiB of credit back for events, or less by its *own* budget. Such a follower never gives that much.
2. The leader kept its log for that follower, and only a trim makes it send a snapshot.

## Fix

1. Each `ack` says how much the follower gives at most, and no more than half of that is kept back.
2. A follower says when it has no credit but would have without its log. The leader keeps no log for it, so the next trim brings it a snapshot.

## Test

`full_disks::followers_with_far_less_memory_than_their_leader_are_sent_images_while_events_go_on` in the replica's group tests, and
`full_disks::a_follower_whose_own_log_has_used_up_its_credit_is_sent_a_snapshot` in the simulator's scripts. Both fail at f884216.

## Cost

`ack` has two more fields.

## A second opinion

Both tests hold. But one entry or chunk could exceed any credit, and the disk's budget with it: see [lineage-1](lineage-1-one-entry-overruns-a-small-disk.md).
