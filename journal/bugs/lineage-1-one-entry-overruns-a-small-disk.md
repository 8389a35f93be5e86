# lineage-1: one large entry, or one chunk, overruns a small disk

2027-01-02 · disks · current

## How it showed

The script `a_leader_whose_disk_alone_is_full_hands_over_…` passed only by its seed. Of the seeds 1 to 40 of its shape, 14 failed at f884216, and 8 with the
fixes of [disk-7](disk-7-raft-3-checkpoint-does-not-fit.md) merged, the script's own among them. Five had about 260,000 bytes on a disk of 204,800. In three, the node "still leads".

## Cause

There were three ways past the budget, and one mistake in the script.

1. **Retry records.** When those in a context's own page reach 128 KiB, they all move to a page of their own, in one batch of 322 KB. That happens after the event has been
   admitted, and nothing counted it. This was the entry of 101 KB in the two seeds that were traced. It was no move.
2. **One entry is always sent,** however little credit a follower has left.
3. **So is one chunk of a snapshot,** which holds at least a block, and a block at least a cell. The follower also gave credit for the room of chunks that it was still writing.
4. The script stopped once another node's disk held one and a half budgets, and then demanded that the small node does not lead. But up to 60% of that is garbage in a busy moment.
   In those three seeds the data at rest took 131 to 162 KB, so the node had room, and was rightly handed the lead again.

## Fix

1. A page of retry records takes at most a 128th of a lane's budget, at the leader and at a quorum. So a split fits the last quarter of the reserve. With 16 MiB a lane, nothing changes.
2. Each `ack` says how large an entry the disk can take. The leader holds a larger one back, and keeps no log for that follower, which gets a snapshot.
3. A follower keeps a chunk in memory that would take from the last quarter of the reserve, and gives no credit until there is room. It counts the chunks that it is writing.
4. The script goes on as before, and again until the data at rest exceed the budget. Its seed, its limits and its assertions are the same.

## Test

In the simulator's scripts: `budgets::retry_records_that_outgrow_their_page_do_not_overrun_a_small_disk` (263,898 bytes without 1)
and `full_disks::a_follower_keeps_to_its_budget_though_one_entry_and_one_block_are_larger`
(450,683 of 409,600 without 3; it was not run without 2). The seeds 1 to 100 of the script's shape all pass.

## Attempts that failed

Holding entries back at followers changed none of the five seeds, since the node led. Counting the chunks that are being written, without holding one back, left 5 of 160 seeds up to 2,732 bytes over. To hold one back only if it exceeds all that is free left 12 of 320.

## Cost

`ack` has two more numbers. Nothing that is stored has changed. On a very small disk, retry records have more pages. While a follower holds back the last chunk of a snapshot, its leader sends that again every election timeout.

## What was left

Three of those twelve seeds still failed, by up to 2,627 bytes on a disk of 204,800: 145, 221 and 275. [The last section](#the-three-seeds) is about them.

## A second opinion

It broke. With the leader or the follower restarted amid the large entry, or all powered off, 4 of 20 runs went over the budget, by up to 67,366 bytes of 409,600. A chunk counted from its submission only until the disk was next
measured. If it was still being written then, its room was promised again. Each measure now counts the chunks that the lane's replicas are writing, and none of 200 such runs goes over.
`full_disks::a_follower_keeps_to_its_budget_when_nodes_restart_amid_an_entry_that_is_larger` fails without that. A chunk may count twice for 20 ms. The three seeds above were not run again.

## A third opinion, on that measure

It held in 20 runs with flushes of 30 and 150 ms at the follower, and its leader restarted at ten moments: `a_follower_with_a_slow_disk_keeps_to_its_budget_when_its_snapshot_starts_over`.
By reading, two kinds of write in progress still count only until the next measure: the chunks of a snapshot that has been given up, and a checkpoint's images. Neither was seen to overrun a disk.

## The three seeds

The fix of the second opinion has ended these overruns too, so no code has changed. The script's seeds 1 to 320 all pass, and in none did the disk come within 5,000 bytes of its budget after any write.

With only that fix taken out, about one seed in nine fails, by up to 3,478 bytes. In the one that was traced, the disk was measured while 10,265 bytes of chunks were being written. Their room was promised again, which
is more than the 6,400 that are kept back. The timing has changed since the three seeds failed, so they no longer fail even then, and that they had this cause is inferred.

`budgets::chunks_that_are_being_written_do_not_overrun_a_small_disk` has three seeds that fail without that fix, and the test after it has 145, 221 and 275.
