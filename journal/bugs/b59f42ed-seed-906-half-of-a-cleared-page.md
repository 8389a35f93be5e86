# Seed 906: an instalment listed half of a page that had been cleared

2027-01-10 · disks · current

**Who found it.** The simulator's audit of checkpoints, in CI, on 81b308bf. [The instalments](../decisions/checkpoints-in-instalments.md) had brought it in, so no release has it.
Their author's 1,900 seeds and a second model's runs on real nodes had not met it. It showed once other changes had shifted the seeds.

**How it showed.** An interim manifest gave a room's page without some of its retry records. Had that term ended there, they would have been lost.

**The cause.** A large image may be split over instalments, since the replay of the tail makes up for the missing part. But a standby trims its tail only as it warms up, so a new leader's tail can begin before the entry that the last manifest covers. The replay begins at that entry.
The page had been erased and written anew in that earlier stretch. So its first instalment erased it, and the replay had nothing with which to bring the other cells back. The longer tail was inferred from the leader's 57,892 bytes, where its predecessor had 12,601, and from the code.

**The fix.** An image that clears any cell of a page that older segments may hold is never split over instalments. That covers a cleared prefix too, which no seed had shown.

**The cost.** Such a page must be imaged within one term. A very large one, on a shard whose terms all stay shorter than that, gets no further.

**The test.** `no_instalment_has_a_clearing_without_the_cells_that_were_written_after_it`, which failed without the fix.
