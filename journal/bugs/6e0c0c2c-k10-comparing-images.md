# K10: a wrong page image would reach every replica

2027-01-09 · disks · not merged

**Who found it.** A model that [reviewed checkpoints](known-9-a-wrong-image-would-reach-every-replica.md).

**How it showed.** Only with a planted wrong image, which every page store then saves.

**Cause.** A leader images pages from its memory, and nobody holds them against the log.

**Attempt.** A follower can't refuse a manifest that is committed, so the comparison must come before it. In a prototype the leader waits until its images are in its page store.
A side job then replays the log from the disk over the older images of the engine's pages, and compares. At a difference the leader resigns, and the next builds the page from the log. With that, the planted image reached no manifest.

In a group test on a busy machine, it took 0.55 s of CPU for 400,000 small runs over 20,000 pages of 40 cells, with every read from memory. It is not merged, for faults that could be mended:

- It holds a whole period's writes in memory, outside `--memory-mib`.
- It reads every imaged page's older image, which may wait for the device.
- The checkpoint lasts longer, and a shard stops events while its checkpoints are behind.
- It does not cover what the rewriter squashes or copies.

**Second attempt.** [A patch of 36f9d150](../runs/2027-01-09-verified-checkpoints.patch) compares every page that was written, or is in a segment that comes or goes, so it covers the rewriter too.
It holds about one period's writes at a time, and reads no old image for a delta. A checkpoint that differs is made again of the log's deltas alone, and then the term ends. So a shard goes on even if every checkpoint differs, as a test shows with one replica and with five.

All the replica's tests passed with its first version, and no seed of the simulator reported a false alarm. But a checkpoint now waits for a commit, a write and further side jobs before its manifest, and other tests failed:

| version | what failed in the simulator |
| --- | --- |
| 32 messages' worth in each side job | five of the 16 tests of seeds; a change read 107 bytes, where 100 are allowed |
| 8 MiB in each, and shared segments read once | `waits` with seeds 853 and 7000051136, and `follow_ups` with 141. The scripts were not run. |

Seed 7000051136 is from the test in which every leader waits for its checkpoint, so the longer checkpoints are the likely cause, though no trace was read.
In 141 a timer did not ring, which is no fault of the patch. Two clocks were a year ahead. Their nodes restarted with a third, and for 0.35 s those three heard no other, so they believed them. A timer that is set then is a year late, as the guarantees say.
`a_timer_that_is_set_while_two_fast_clocks_outvote_a_third_is_late_by_their_error_and_not_lost` shows that without the patch. The simulator's faults allow two wrong clocks, and its check allows no late timer, so another seed can fail in this way.
Seed 6500000035 with `--backups` failed with the first version, for [a bug of the engine](d23c3c46-seeds-3-parked-tasks-that-are-counted-for-good.md) that is now fixed.
The patch is not merged, since waits of over 10 s would be the price for a fault that has never been seen. Its CPU was not measured. What is left to try is to compare each part while the later ones are being made.

**Tests.** `a_wrong_image_reaches_no_page_store`, which is expected to fail, and passes with either attempt.

**Cost.** None yet.

**Since.** It is [a stated limit](../../docs/guarantees.md#replicas-are-copies). That test is now `the_simulated_disks_catch_a_wrong_image`, and `all_replicas_store_a_leaders_image_as_it_is` shows the limit.
