# Placement knows cores, disks and announced absences

2027-01-10 · nodes and the cluster · current

Faults that others have reported of autoscaled clusters were tried on 7a0581c4. [Retiring shards](retiring-shards.md) ends one kind. These are the others.

## Bytes
One region filled five disks. Five empty machines changed nothing in 90 s, and `status` advised shrinking. Three drains that it advised left a cluster that tolerated no loss.

| question | options | choice |
| --- | --- | --- |
| What is a disk's use? | Its free space; or the sum of its shards' live bytes. | Live bytes. Garbage takes whatever room is spare, so free space says little, and it can't tell what a copy will take. The sum also counts copies that have only begun. |
| What does a subtree weigh? | Keep a size for every subtree; or walk the pages when it matters. | The walk. Sizes would cost every write. Pages lie in the order of their paths, so the walk stops once it has found enough, and reads little more than the move will. |
| What keeps it spread? | A hold in the destination's memory; or a check of the disks at each fold. | The check. A hold ends with its leader's term, and the subtrees would then go to and fro. |

The first version moved nothing in the simulator. New shards had replicas on the crowded disks, so none could relieve them. Now even an empty replica leaves a crowded disk.
On real disks of 96 MiB it then left one at 76%, and no loss tolerated. The log had a fifth of each, so the budget now leaves that out. And the source had taken what it gave away off its size at once,
while its files kept that for a minute, so it was copied to a disk that lacked the room. It now makes a checkpoint first.

`loom spread` uses the same walk, and counts contexts. A version in the command, with one `move` for each child, would have had to list a world of millions.

## Cores
A core had 3 to 26 replicas among machines of one and eight cores. Several places on the ring for a large node would multiply the sets of replicas, and so the chance that three losses stop a shard.
The bound that zones already had is now scaled by lanes, and applies whenever nodes differ. A cluster of equal nodes keeps the plain ring.

## A zone that is down
A new shard needed five members, and two zones may hold only four. It could begin with four, or break the rule. With four it would tolerate one loss, and a zone's loss would stop it all the same. So it breaks the rule.

## Absences
A reboot of 30 s carried 128 MiB for a machine that held 38. A longer grace for every clean stop would delay repair after each termination of a spot machine, so an absence must be announced.
It is a duration in the node's own record, which each directory counts from when it saw the node go down. A date would have needed clocks.

## Joins and handovers looked like outages
A term's first record vouched only for its leader, and the record that corrected it waited for its turn: 8 s among 800 shards. The first record now waits for the followers.

## Login services and buckets
- One old answer from a cache threw 200 of 200 players out. Ending only open connections later would have left their reconnections refused. So the set itself is kept until a second answer agrees.
- An upload had 15 minutes and no second try. The library can't tell when a body has been sent, so each request gets the time that its size needs.

## What was checked
The field checks for these kinds pass, one run each with debug programs, and without their controls. With twice the disk the fullest is at 60%. 95 nodes have 95 shards after a second rise, and a shrunk cluster of five has five.
A core has 2.0 to 5.4 replicas among machines of two sizes. `record_tides`, the checked run from 5 nodes to 50 and back, has [run once](../runs/2027-01-10-records-after-the-rewrites.md), and kept every promise that it judges. The chart does not announce absences, for the reason given there.
