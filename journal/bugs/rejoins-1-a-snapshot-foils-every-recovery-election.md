# rejoins-1: two reboots during a long snapshot stopped a shard for good

2027-01-02 · replication · current

## How it showed
Seed 9,000,002,209, one of the simulator's first with links that have a rate, ended with a shard that had no leader 30 s after everything had healed. All five voters were up. One was
being sent a snapshot, and two had to rejoin. Each leader gave up after a second and held a recovery election, which failed, and the pauses between them grew to 24 s.

## Cause
That election is the [fix of raft-13](raft-13-a-full-follower-blocks-rejoins.md). It needs every vote, and a vote is granted only for a term above the voter's own. The request to the follower with the snapshot
waited on its link behind the chunks. Meanwhile the others had voted, and had sent their statuses in the new term over idle links. Those raised the follower's term, so it refused the request.
An ordinary election then made a leader that began the snapshot again, and gave up after a second.

## Fix
A follower whose leader has said that it is blocked takes no notice of another replica's status in the very next term. That lasts only while it trusts that leader. A chunk no longer makes it forget what
the leader has said. No rule of voting has changed, and a status that is ignored is like one that is lost, so no confirmed write can be lost by this.

Two other ways were not taken. If a snapshot that gets on did not count as a blockage, the shard would stand still until it had ended, which can take minutes. And a vote for the voter's own term would
drop one of the conditions on which the safety of a recovery election rests.

## Test
`snapshots::a_shard_serves_when_two_replicas_reboot_while_a_third_takes_a_long_snapshot`, in the simulator's scripts. Without the fix it had no answer and no leader after 30 s.

## Cost
If a blocked leader falls silent, a follower that takes a snapshot now waits as long for it as the others do. No message or format has changed.

## A second opinion
The fix left a way open. If more than a second's worth of chunks waits on the link, the leader's word that it is blocked comes too late as well. The test had chunks of 16 KiB. With the usual 256 KiB, the least window
is 1 MiB. An event then waited for 7 s on links of 1 MiB a second, and at 200 KiB a second the shard had no leader after 30 s, in each of three seeds.

So a follower now also ignores those statuses while it takes a snapshot from a leader whose lease has not ended. It is deaf to them for at most one election timeout after it has last had word of that leader.
The waits became 2.7 s, and 8 to 15 s. On such a link a try can still fail, and a later one succeeds. `snapshots::a_shard_serves_when_two_replicas_reboot_while_a_third_takes_a_snapshot_over_a_slow_link` fails without this.

Forty more runs stopped the leader, the follower with the snapshot or another voter once more, 0.7 to 1.6 s after the reboots, some with two snapshots at once. All passed every check, before and after the change, and no event waited for 5 s.

Safety was otherwise only read. No rule of voting or committing depends on a status that arrives. A leader never ignores one, since taking the lead resets the succession and it takes no snapshot, so it still fences every replica that
says it is recovering. A sender's new generation is noted before the status is dropped. Requests for votes, appends and chunks raise the term as before.

That mend was read once more, and no fault was found. A follower is deaf only to statuses of the very next term, and only while its leader's lease lasts, so it can't be kept out of an election. Nothing new was run against it.
