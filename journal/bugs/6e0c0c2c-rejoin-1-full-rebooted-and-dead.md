# rejoin-1: a shard waits with one full, one rebooted and one dead follower

2027-01-09 · replication · current

**Who found it.** It was a known issue of 6e0c0c2c, which a model had listed.

**How it showed.** Three replicas have room, and confirm nothing.

**Cause.** The rebooted one rejoins only after a commit without it, and only two others can write.

**Fix.** None. One was designed, and not built: the full follower pledges the entry of the fence, in place of holding it. That would stop an old vote of the rebooted replica from electing anybody.
But the entry is then on two disks only. If both are lost before the rebooted replica has it, the pledge refuses every log that is left, and a shard that has lost nothing needs a rescue. Today's wait ends as soon as the disk has room.

**Tests.** `replicas_rejoin_past_a_full_follower_while_another_voter_is_down`, which is expected to fail.

**Cost.** None.
