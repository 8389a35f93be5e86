# A rescue of a cluster that has ever had 65,537 bans can't be restored

2027-01-10 · backups · open

Found by a model that wrote none of the code, on real nodes, with no fault.

**How it shows.** A cluster bans 23,000 players a week, each for a minute. After three weeks `loom bans` lists nobody, and a rescue ends with 0.
Its restore into new nodes is refused with `too_many_bans`, and the advice to restore it into a new cluster. No flag leaves the bans out.

**Promise.** P105, and `docs/recovery.md`, "Too many disks are lost".

**Cause.** The root shard's log keeps every ban's row for good. `bans::of_directory` puts each that was not lifted into the file, however long ago it ended, and `check_room` takes at most twice `MAX_BANS`.

**A fix for its kind.** Have a restore pass over the bans that have long ended by the cluster's clocks, and send the rest in parts. Nothing that a cluster can hold should make its file unfit.

**Check.** `rescue_outlives_ended_bans`. It takes 22 minutes, so a quicker test should take its place after the fix. The bug is open.
