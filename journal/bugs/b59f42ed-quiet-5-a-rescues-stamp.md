# quiet-5: a restore in place from a rescue left an undone dead letter unmarked

2027-01-10 · backups · current

**Who found it.** A model that tested sparse worlds at b59f42ed.

**How it showed.** A room paid 7 coins after a rescue of its cluster's disks, and they became a dead letter. The room was restored in place from that rescue, and a retry of the letter made 14 coins of 7.

**Cause.** A letter counted as later than the file if its number was above the file's stamp. A cut raises its shards' clocks to its stamp. A rescue only reads the highest of them, so a shard that lags goes on below it.

**Fix.** `precedes_all_since` says whether a cut has made a stamp. If none has, every letter counts as later until the file brings it, as with another cluster's backup. The other comparison of that kind lets a backup into a world that was restored from a later one. Where that world came from a rescue, the command now asks. To refuse there was weighed, but it would stop the usual case, in which the old cluster never ran again.

**Tests.** `a_rescues_stamp_does_not_show_that_a_letter_is_older` among the API's tests, and the check `rescue_leaves_an_undone_letter_unmarked`.

**Cost.** After such a restore, the rescue's own dead letters are marked `may_be_applied` even if nobody had retried them. There is one more question.
