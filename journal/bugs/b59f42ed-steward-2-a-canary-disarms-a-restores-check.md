# A deploy that was turned back disarms a restore's check of retired arguments

2027-01-10 · backups · open

Found by a model that wrote none of the code, on real nodes, with no fault.

**How it shows.** A build that retypes and retires `pay.bag` reaches one node of three, and is turned back. The old build then sets a timer for 10 coins and 500 gems, and the world is backed up.
A restore into the later build ends with 0, and the timer pays 10 coins and no gem. If no node has tried the later build, the restore is refused.

**Promise.** `docs/recovery.md`: a restore changes nothing if the build "has retired an argument of the file's timers, follow-ups, dead letters or tasks".

**Cause.** `is_new` in `retired_since` (`crates/cli/src/backup/fit.rs`) takes a retirement for older than the backup if any remembered kind has it. By reading, a backup from amid a rollout does the same.

**A fix for its kind.** That of steward-1. Short of it, count a name as old only if every build that ran at the backup had it.

**Check.** `restored_timer_keeps_its_argument_after_a_canary`. The bug is open.
