# second-1: the real cluster stopped, and the revived one served

2027-01-09 · replication · current

**Who found it.** A model that tested an earlier fix on real nodes, and had written none of the code.

**How it showed.** A blackout left an unconfirmed entry on a leader's disk, and that node was declared lost. New nodes took over and forgot the old ones. Later that disk and an image were [revived](6e0c0c2c-group-1-lost-revives-a-group.md).
When the two sides met, the real nodes exited with 78 and barred their directories. The revived ones answered 8 where 107 was confirmed.

**Cause.** A side took itself for the revival if the other's recovery election came at a later index than its own declaration. But such an election comes after all that its winner holds, committed or not.

**Fix.** A branch's id now bounds how many entries its winner did not know to be committed. Only an entry before those is proof, and an earlier release's branch proves nothing.
Sparing a side whenever both have declared was rejected: a copy of all disks declares nothing, and could still stop its original.

**Tests.** `an_uncommitted_entry_on_a_lost_disk_makes_no_revival_of_the_real_shard`, and the check `second_revival_stops_the_real_cluster`.

**Cost.** Two sides that part at the same blackout both go on, and refuse each other. Every branch's id now has 32 random bits, where most had 64.
