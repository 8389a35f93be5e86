# backup-13: many backups of one shard failed

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** Of 36 that ran at once, 13 failed.

**Cause.** A replica kept four cuts, and each new one drove out one that was being read.

**Fix.** What costs memory is a cut's copy of the log's tail. So a replica keeps up to 1,024 cuts, and limits the copies: 4, or 16 while they are small. Other readers are told to wait. A waiting cut is dropped at the next checkpoint, and its backup starts over without counting that as a try. Only raising the limit was rejected, since memory would have no bound.

**Tests.** `reach::many_backups_of_one_shard_are_read_at_once`, which failed before, and the check `backup_many_at_once`.

**Cost.** Up to 16 exports for each replica instead of 4, and a new answer between nodes.
