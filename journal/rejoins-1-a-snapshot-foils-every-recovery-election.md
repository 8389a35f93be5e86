# rejoins-1: two reboots during a long snapshot stopped a shard for good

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

If more than a second's worth of chunks waits on the link, the leader's word comes too late as well, and that try still fails. The window keeps far less waiting on any link that Loom is meant for.
