# Trusting a disk after a restart

2027-01-01 · replication and disks · current

**The problem.** Raft assumes that a disk never forgets. With a wiped copy that votes, our random test loses a confirmed
write on its fifth seed. The rules that prevent it (silence, admission, roll call, witness) are in
`docs/replication.md`. These are the choices made in building them.

**The witness holds a lineage as well as a serial.** A bare position is not enough. Reboot on an old image, so that
there is no witness; write a little; then put back a *longer* image from before. It reaches the witness's position and
has forgotten everything since the reboot. So a copy draws a new lineage whenever it starts unproven. The driver only
stores the mark; the judgement is in the replica, where it is tested once for both drivers.

**More lost disks than the tolerance need an operator, even when all five answer.** The first design let any roll call
go ahead that named everyone. But a removed copy erases itself, and then answers like a wiped one. A node that was down
while all its fellows were replaced would call the roll among four empty copies, win, and lead a second, old version of
the shard. Tombstones for removed copies were the alternative; they pile up, and a wipe removes them. Found by reasoning,
and now a test. Founding is the exception, since there everyone is empty.

**A snapshot is installed in place, and the copy keeps its vote.** Staging it beside the old pages would double the disk
and need an atomic swap. Marking the copy stale meanwhile would stop a group that also has two nodes down. Neither is
needed: a copy that lacks a committed entry was not among the three that committed it, and they hold all that it drops.

That argument was incomplete, and it **lost confirmed writes** in 2 of 40,000 seeds, after 44,000 had shown no loss. It
assumes that a candidate must ask one of those three. A replaced copy that wakes with an old membership need not: the
copy in mid-snapshot, with its empty log, voted for it. Now a copy records the snapshot's base before it clears anything,
and votes for no worse log. The same thought showed that a removed copy must not erase itself while some voter may still
count on it, so it is told only when all hold the change.

**What I got wrong.** An empty copy that hears from nobody removes itself after a while, so that stray messages leave no
litter. A voter in the middle of a snapshot also looks empty. Cut off for long enough, it erased itself, became a third
stale copy beside two wiped ones, and the group waited for an operator. One seed in the first 12,000 found it. Now only a
copy that is already known stale may go. Four seeds of the next 32,000 failed through the test's own fault: its last
check read a rotten page that nothing had read before, and took the correct error for a failure. It now lets the copy
rebuild first, and then makes the same check.

**Do the tests bite?** I removed 15 rules one at a time. The scripts for whole groups caught 12, and the 60 random seeds
only 5, so random faults alone would have been poor cover. Three were caught by nothing: an admission that outlives its
term, a roll call granted for an equal term, and one granted to a worse log. An honest candidate avoids those cases
unless a message is late. They now have tests with hand-made messages, and all 15 are caught.

| planted bug | caught by | first seed |
| --- | --- | --- |
| commit on two copies | a confirmed entry is on three disks | 0 |
| skipped flush | the same | 0 |
| a wiped node votes | a new leader holds every confirmed write | 4 |

(`cargo test -p loom-replica --features planted planted -- --nocapture`.)

**Later rounds.** Those 40,000 seeds also found two stalls. A leader that could admit nobody stayed in office, because a
barred copy's `mismatch` counted as an answer. And a roll call was sent once, so with 8% of messages lost, founding failed
fifteen times in a row; it is now repeated until granted.

Then I added a mode that repeats a few kinds of fault quickly, and 5 of its 40,000 seeds lost writes, all in groups of
one. Accepting loss was at first the same command as declaring a node lost, and that word is passed around. It reached a
replaced copy, which revived its old state. Now `lost` can never lose anything, and `salvage` is a command of its own
that goes only to a shard's current voters.

After these fixes, seeds 200,000 to 219,999 pass in both modes. Losses turned up about once in 10,000 seeds, so the 120
that `cargo test` runs prove little: run tens of thousands after changing a rule.
