# raft-13: with one full follower, two reboots stopped a shard

2027-01-02 · replication · current

## How it showed
The random group tests found it once they used up disks. One follower had no credit, and two others rebooted; or two had none, and one rebooted. All five were up, three or four had room, and nothing was committed until the full disk got room.

## Cause
A recovering replica rejoins by an entry that is committed without it, and that needed the full follower. A leader that can let nobody rejoin resigns, so that a recovery election follows. But the full follower answered, so it did not.
Resigning would not have helped either, since three replicas could still vote.

## Fix
A leader that has been in that state for two election timeouts holds a recovery election itself (`are_rejoins_blocked`). That admits the recovering replicas, and the full one [pledges](raft-5-a-full-follower-after-a-loss-of-power.md).
It does so only if every voter answers, a quorum is not held up, and no more are stale than the group tolerates. No rule of the election changes, and none of them rests on there being too few votes for an ordinary one.
A follower grants its own leader's request within the lease, which only guards against needless elections.

## Test
`a_follower_with_a_full_disk_holds_up_no_rejoin`, `a_follower_that_has_pledged_holds_up_no_later_rejoin` and `no_confirmed_write_is_lost_when_power_fails_while_disks_are_used_up` fail without it.

## What remains
If a further voter is down, the shard waits until that is back or the full disk has room. Those are three faults at once.

## Cost
A snapshot that is under way is interrupted by the new term. No format has changed.

## A second opinion
Reading found no lost write, second leader or stale read. The election keeps every rule, a voter that restarts ends it, and no commit or answer rests on the lease.

But if one voter's flushes took 450 ms, the shard held elections for ever, some 80 terms in a minute, and committed nothing. The candidate gave up before the slow vote came, and the three trusted replicas
then won an ordinary election, which reset every back-off. Now a leader that is blocked says so in its heartbeats (`Succession::Recovery`, under peer protocol 7), and it and its followers give the election six
election timeouts. `one_recovery_election_lets_replicas_rejoin_past_a_full_follower_though_flushes_are_slow` fails without that.

If such a leader falls silent, its followers now campaign after 3 s, and not 0.6 s. A voter that answers but takes about 3 s to flush its vote still makes each try fail.

## A second opinion on the longer wait
Only timers have changed, so no vote or commit can differ, and the next heartbeat, campaign or win ends the longer wait. With flushes of 225 ms, each voter was killed, lost power or was cut off at each of 14 moments
around the election. In all 210 runs a write was confirmed within 7 s of its return, and every replica ended with the right pages. `a_leaders_recovery_election_on_slow_disks_outlives_a_fault_of_any_voter` keeps some of those.

The remainder is real, though not new. With one follower's flushes at 2 s, one election was enough. At 2.9 s two of three followers tried, and at 3.2 s all three, kept the shard from confirming anything for a minute, through 23 to 82 terms.
Without a full disk the same runs confirmed in about 7 s at most.

## The fix of that remainder
There were two causes. Each try got the same 3 s. And the ordinary election after it needed the slow vote too, but only its candidate backed off: the other quick voter stood after 0.6 s, and so each ended the other's candidacy.

- Each replica counts the leaders in a row that were blocked without a further commit (`Blockage`), and doubles the 3 s for each, up to 24 s.
- A voter in an ordinary election backs off as one in a recovery election does, once it has stood three times itself.
- After a leader's recovery election has failed, that back-off begins at its longest step, 4 s. Without this the expected failure took 33 s, and it allows 30.

Only timers have changed. No vote, commit or answer rests on one, so no confirmed write can be lost by this.

`replicas_rejoin_past_a_full_follower_though_one_voter_takes_seconds_to_flush` was the expected failure, and failed with the first change alone. In `replicas_rejoin_past_a_full_follower_whichever_voters_take_seconds_to_flush`,
flushes take 3.5 s. The replicas have rejoined after 14 to 25 s with one such disk, and after 46 s with five.

The cost is that a shard which is blocked in this way may wait up to 24 s for a leader that has fallen silent, and that an election which has failed three times is tried again later. An ordinary election still waits
at most 6 s for a vote, so a voter that it needs must flush within that.

## A second opinion on the back-off
No ordinary failover is slower. The doubled wait applies only while the last word of the leader was that it is blocked, and its next heartbeat or any new leader ends that. A voter backs off only after three candidacies of
its own without a leader between them, when it would wait as long as a candidate anyway. `the_back_off_of_a_shard_that_was_blocked_slows_no_later_failover` runs the back-off up, and then kills thirty leaders in a row. Each
time a write is confirmed within 1.5 s.
