# K64: no election ended if a needed voter took over 6 s to flush

2027-01-09 · replication · current

**Who found it.** A model that reviewed [raft-13](raft-13-a-full-follower-blocks-rejoins.md).

**How it showed.** The shard held one election after another, and had no leader.

**Cause.** The wait for votes stops doubling at 4 to 6 s, and each new term gave the slow voter another vote to flush.

**Fix.** A `status` says whether a vote waits for a flush. Once the back-off is at its end, nobody campaigns anew while no quorum is possible without such voters. More doublings were rejected, since one lost vote would then cost half a minute.
The other half is open: a full follower, reboots and a further voter that is down. The rebooted replicas can rejoin only by a commit without them, for which too few have room, or by a recovery election, which needs the one that is down.

**Tests.** `an_election_ends_although_a_voter_that_it_needs_takes_nine_seconds_for_each_flush`. `replicas_rejoin_past_a_full_follower_while_another_voter_is_down` is expected to fail.

**Cost.** None.
