# heir-1: checkpoints that are cut short stop a shard for good

2027-01-10 · disks · fixed

**Who found it.** A model, on real processes.

**How it showed.** One node with 400 MiB rewrote 40 MiB of state, and was killed whenever a checkpoint had logged 6 MiB of images. After 16 kills it answered neither writes nor reads, also after the faults had ended.

**The cause.** The images of an unfinished checkpoint stay in the log, which only a manifest trims. Each leader began the same images again, and admitted events as if it had inherited no debt. Once the log had used up the headroom, no checkpoint fitted.

**The fix.** After a second such term, or a first on cramped disks, the checkpoint is made in [instalments](../decisions/checkpoints-in-instalments.md) that later leaders keep. Its debt holds events back until it ends.
A shard that an earlier release has stopped in this way gets the room for that from [the last resort](b59f42ed-H110-disks-that-fill-amid-a-checkpoint.md).

**The cost.** None before a checkpoint has been cut short. After that, heirs lend no pages until one ends. One in instalments cleans nothing, leaves a few dozen small segments, and has the next checkpoint read all directories to count the garbage.

**Tests.** `disk_checkpoints_cut_short`; the script `checkpoints_end_within_small_disks_though_every_term_ends_within_one`; and the simulator's seeds from 6800000000, in which every interim manifest is held against a replay of the log.
