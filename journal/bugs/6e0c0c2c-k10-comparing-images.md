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

**Tests.** `a_wrong_image_reaches_no_page_store`, which is expected to fail, and passes with the prototype.

**Cost.** None yet.
