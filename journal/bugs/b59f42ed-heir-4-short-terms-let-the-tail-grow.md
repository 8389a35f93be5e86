# heir-4: short terms let the tail grow without a bound

2027-01-10 · disks · fixed

**Who found it.** A model, on real processes.

**How it showed.** With `--pending-mib 8`, 40 terms that ended within their checkpoints left a tail of 167 MiB, and the node took 364 MB where it had been given 128.

**The cause.** A leader judged its tail only by what it had written since its own checkpoint began. So each term added to the tail, and none of their checkpoints ended.

**The fix.** Such a checkpoint is now made in [instalments](../decisions/checkpoints-in-instalments.md), and so ends. Until then the whole inherited tail counts towards a full one. In an ordinary checkpoint, what is beyond one period of it counts.
The same run leaves at most 17 MiB.

**The cost.** A busy shard whose checkpoint has been cut short twice may begin its term with a full tail. It then starts only small calls, as fast as its checkpoint earns them.

**Test.** `disk_tail_grows_with_each_term`.
