# K5, H3: a rescue of an old copy of a disk may call the world whole

2027-01-09 · backups · current

**Who found it.** A model that read the documents of 6e0c0c2c, where it was a known issue.

**How it showed.** `rescue_known_old_copy_passes_for_the_latest`: the rescue ends with 0, and lacks a confirmed event.

**Cause.** A copy has the very bytes that its node would have left if it had stopped for good at that moment. In that world the rescue is whole, so no rule about the directories can be right in both.

**What was done, and why no more can be.** A rescue now finds every old copy of whose later commits [another shard has heard](6e0c0c2c-quorum-4-fork-of-different-moments.md), and ends with 4. So in data of format 9, a world that is called whole is at least of one moment.

Another exit code for a proof that needs a disk which is behind (`assumed_latest`) was weighed, and not built. It would not make 0 a proof: an old copy that is level with the others goes unnoticed, as in the check. And it would fail honest rescues. After a crash under load some follower is nearly always behind, and `a_bank_that_crashed_under_load_is_whole_or_is_said_not_to_be` holds the rescue to being whole with any three of five latest disks. The report still names such disks.

**Tests.** That check, which is expected to fail. `forks::one_of_snapshots_from_different_moments_says_so_and_so_does_their_rescue` has the part that is fixed.

**Cost.** None of its own.

**Since.** [A later decision](../decisions/a-restore-assumes-the-worst.md) has made it a stated limit, and the check a passing test of that.
