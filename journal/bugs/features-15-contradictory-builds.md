# features-15: two builds that contradict each other were both let in

2027-01-02 · deploys and values · current

## How it showed
A node missed a deploy, and after an outage started first, with a third build. `features_schemas_by_gossip`: "running: n0 n1 n2; an event that uses the field: handler_failed".
Now: "running: n1 n2; an event that uses the field: ok".

## Cause
A node decided once, from its own saved gossip, and published its kinds. Two nodes that started at the same moment did the same.

## Fix
Gossip may still refuse a build, but only the root shard's log lets a new one in. A node whose kinds are not all remembered asks that shard's leader to *enroll* its build. The leader compares it with
the kinds in its log, logs it if it takes them over, and gossips what has committed. So the node hears either of its own kinds, and passes, or of those that it contradicts, and halts. A refused build leaves no record.
If all nodes have the new build, the one that wins the root shard makes the same comparison, and logs its kinds ahead of its first event. Until a node has passed, its gateway answers `unavailable`.

Every other shard's leader also logs all the kinds that it knows, and reads the logged ones before its engine starts. A move is accepted only by a shard that has all the kinds of its source. That is what makes
[features-1](features-1-old-node-erases-member.md) exact for stored state.

## The attempt that was given up
The proposal was that each shard's new leader halts if its build contradicts that shard's log. Two builds that lead different shards would then both run. And once the wrong one had logged its kinds anywhere, each node of the right one
would halt in turn on taking that shard over.

## Test
Three scripts in the simulator's `rollouts`: the node that missed a deploy, two builds that start at once, and an old leader from which all gossip of the new build is held back. All fail on the earlier code.

## Cost
The first node of a new schema waits for one commit of the root shard, and for as long as that has no leader. So do the other nodes of a cluster that is being founded. A restart with a known schema does not wait, nor does `--force-schema`.

Each shard that owns anything has a new table, `!kinds`, with a copy of every remembered kind. An old data directory lacks it, and the first leader writes it. Gossip has a new sort of record, and an offer of a move has the kinds' digests.

## A second opinion
`features_schemas_by_gossip` still passes, but the fix had brought a hang. If the root shard's leader logged a new build and stopped before it had told anybody, and the next leader had the same build, that one passed over the logged kinds
as its own. Nobody ever gossiped them, so no node of that build was let in. A whole cluster that restarts on a new build could so stay `unavailable` for good. A leader now passes over only what gossip has.
`a_build_is_let_in_though_the_leader_that_logged_it_stops_before_it_has_told_anybody` failed before.

Two more scripts in `rollouts` pass: five nodes are killed and three come back with a new build, and the root shard is salvaged before any node has been let in. The survey and the enrolment don't wait for each other.
The data directories of `old_data` open, and `upheaval::upgrades` passes.
