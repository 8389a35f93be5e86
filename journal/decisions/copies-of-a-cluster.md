# A copy of a cluster never harms the original

2027-01-08 · identity · current

## The problem

A test cluster that was started from snapshots of production's disks took a counter of the original from 676 back to 101. In 14 of 15 runs
the original kept a shard without a leader. Whoever presented a name at the peer port replaced that name's address and link, and a copy has
the same names, keys and cluster id. The guard against twins acted after eight rounds of gossip, and stopped whichever side was younger.

## The design

Two nodes decide at the handshake, before any address, link, packet or record changes. It has three legs, so that both verdicts are known to both.

1. **Another cluster** is refused by its id.
2. **A second claimant of a name** is refused while the holder answers. The node asks at the address that it has for that name. A node that
   starts asks at the address where its directory last ran. If a namesake answers there, the directory is a copy: the node marks it so, and
   exits. The mark matters, since systemd would otherwise start the copy each second until the original happened to be down.
3. **Timelines**, as in PostgreSQL. Copied disks can begin to commit only through a recovery election, so its first entry is a *branch* with a
   random id. A shard's *history* is its committed branches and its last committed position. Two histories have diverged if one has
   committed past a branch of the other that it lacks. That rests on committed entries alone, so an honest cluster never shows it.
   - An idle original has committed nothing past the copy's branch. But it has a leader of an earlier term, which could not be if the branch
     were its own. So it refuses for as long as it has one. An honest laggard loses its old leader within a second, and is then let in.
   - Leaders gossip each shard's history once a term. So nodes that share no shard can compare, and a new node takes the side that it meets first.
   - Each message between replicas has the sender's last branch and committed position. That covers links that are older than the branch.

   - A node that was away is a prefix of both sides. It follows a node that is ahead only if it dialled that one itself,
     or that one is at the address which it knows. Its own seeds lead to its own side.

`fork` gives copied directories a new cluster id, and makes them forget the original's addresses.

## Options that were dropped, by reasoning alone

| option | why not |
| --- | --- |
| Timelines in the replicas only | Gossip would cross first. The copy's records have higher terms, and would displace the original's for good. |
| A chain of starts for each node, and a count of the nodes that disagree | Three disks that are replaced in turn look like a copy to a node that was away. A false verdict splits a healthy cluster. |
| Refuse disks that have all moved to other machines | A cluster of pods does that honestly. |
| Idle leaders commit an empty entry now and then | An idle cluster would flush for ever. Having a leader shows as much. |
| The inode or birth time of the directory | A snapshot of a block device keeps them. |

## What nothing can tell apart

A copy that has committed nothing of its own is an old disk. If it first starts while its original is down, it takes that node's place as any
old disk does, and the original is then the second claimant. Likewise an original that is down, and has committed nothing since the snapshot, is an old disk of the copy.

A copy on the original's own machine, started while the original is stopped, finds the original's rollback guard. It is trusted, holds no
election and makes no branch. The guard then shows the original's disks to be old, so that is not silent. A fork has a guard of its own.

## What was measured, and the wrong guesses

- The four checks with real processes in network namespaces passed at the first run: no lost or foreign event, a longest wait of 0.1 s, and
  `tolerates` 2 at 205 of 205 looks beside namesakes (4 of 260 before).
- The first design had no rule for a node that was away. The test in which both sides lose power at once then failed: two nodes of the original
  had not heard of its last commit, so their histories were prefixes of the copy's, and they judged the copy's nodes by their names alone.
- The check for a running original first ran after the lanes had started. On one machine the copy's first flush would have moved the
  original's rollback guard ahead of the original's disks. So the last address is a plain file, which is read before the log is opened.
- Eight group tests of disks from before an earlier release's salvage failed, since those have truly diverged. Eras already decide between
  such histories, so replicas do not judge histories of different eras.
- A branch needed no new format. It is a lineage of the node 0, which does not exist, so entries, manifests and snapshots carry it as they are.

## An attempt to break it

A model that had written none of the code attacked it on real nodes. Each of the first three faults has a test in `node/copies.rs`.

| attack | what happened | the fix |
| --- | --- | --- |
| One node of an idle original runs alone, and the copy dials it | After 30 s it followed the copy, in silence. The limit was meant for a node whose seeds are all out of date. | The limit is gone. Such a node says that it needs a seed, which costs less than a wrong history. |
| A new node has seeds on both sides, while the idle original has no leader | It linked to both, and gossip gave one side the other's addresses. An earlier test had met this window twice, and was made to wait until it had passed. | Until it has had gossip, a node admits only nodes on the timeline of the first that it met. The others are then second claimants. |
| A test cluster is forked anew from snapshots, with the same label and on the same machines | It found the earlier fork's rollback guard, took all five disks for old, and never served. | Each forked directory has a guard folder with a random name. A rescue reads that one too. |
| A copy that ran or was salvaged under 0.1.0 (by reading, then in a unit test) | It has no branch, so it passed for the original. | The handshake refuses a later term at an index that is not later, which one history can't have. A side that has a leader contests a later era. |

A second claimant was told to empty its directory, though it may be the original. It is now told to stop the copy first. A directory that
starts at a new address logs a warning, since it may be a copy whose original is down.

These held: an upgrade of five secure nodes from 0.1.0 with read-only keys, and its advice; eight losses of power on all nodes, 0.3 to 2 s after
their start; and a rolling move to new addresses. After the fixes these held again, and two nodes rejoined that had missed three recovery elections
and a move of all others.

One idea was dropped. A moved node could keep asking at its former address, and give way when a namesake appears there. But a cluster that has
moved by copying its disks would then stop for good when its old machines boot.
