# Repair yields to play

2027-01-08 · nodes, moves and balancing · current

**The problem.** Twelve machines of eight lanes served 1.69M events/s, with 16% of their time idle. One loss of power became a collapse that never ended, although [busy shards took turns at repair](repair-in-turns.md).
The survivors served 1.60M events/s for 10 s, and 1.30M once repair had begun. After two more losses they served 1.40M, and then 0.72M.

## What the logs and samples showed

| cause | evidence |
| --- | --- |
| Copies that nobody needed | No machine was away for much over 20 s. Yet leaders began 183 moves of replicas and 436 snapshots. Repair sent 50 to 650 MB/s for the rest of the run |
| A node's whole log waited for a purge | One node finished no flush for over 10 s, while it copied old entries at 21 to 53 MB/s. Two others were down, so its shards had no quorum. The worst seconds were these |
| The log's thread lacked a core | On full machines it ran for 0.2 s a second, and waited 0.5 to 0.6 s for a core. They made 8 to 16 flushes a second, where one had made 600 |
| Handovers swamped the heirs | 83 leads were given up for a slow disk. Two heirs then led 12 and 13 shards on eight lanes |

The wait for the purge is inferred from those counters and the code. A replica that takes a snapshot clears its log, and such a write [takes the purge's lock](erased-data-goes.md).

## The changes

| change | test |
| --- | --- |
| A replacement is called off when the node returns, once until the shard is whole | `a_replacement_is_called_off_…` |
| For its first minute, busy machines send a returned node four snapshots at a time. Its own shards, and any that commits need, don't wait | `a_node_that_returns_to_busy_machines_…`, `a_snapshot_is_put_off_…` |
| While a purge copies, only the shard that replaces entries waits | `a_shard_that_must_wait_for_a_purge_…` |
| A log that is behind but gets on is borne for 10 s, and not 3, if the shard would crowd its heir's lane | `a_leader_whose_log_is_slow_…`, `an_heir_is_busy_…` |
| The log's thread asks for a nice value 10 lower, which needs a privilege | none |

The same evening was played once more, with these changes, mended links to clients and thin LTO. It kept its rate through all the faults, and mean flushes took 6 ms at most.
The machines were a quarter idle then, so repair still began after 10 s, and 22 spells of a full disk followed. What each change gains by itself has not been measured.

## A wait that was taken out

In 0defbdc4 a copy also waited while its sender or receiver was busy, or the receiver short of room: two minutes at most, or one if two replicas were missing.
But P14 promises that replicas are replaced after 10 s, and the evening that kept its rate had begun its repairs then. That wait may still have held some copies back in that run.

## Options that were not built

| option | why not |
| --- | --- |
| A slower pace | The leader keeps the log for as long as a copy lasts, and the log is what filled the disks |
| No repair at all while machines are busy | A cluster that is always busy would never regain its redundancy |
| No handover to a busy heir | A disk that hangs would stop its shards |
| The receiver queues the snapshots | A snapshot that has begun holds its leader's segments and log, and only the leader knows whether commits need it |
| A lower priority for all other threads, which needs no privilege | The node would then lose against every other program |

## Wrong guesses

- **That extra replicas had filled the disks.** The warnings that were read had a quarter of the disk or more free, and it was the log that had passed its share. The 118 spells lasted 85 ms at the median, and 0.8 s at most.
  That run lacked the change which gives up a lagging follower's log earlier.
- **That a follower's full disk stopped shards with a quorum.** A leader heeds only its own disk and the best two of its followers'. But with two nodes away, it needs all that are left.
- **That the disks were only slow by comparison.** The limit was 3 s already. The machine that led nothing for 50 s lost 31 to 56% of its time to its host meanwhile.

## What it costs

A returned node's last snapshots begin up to a minute late.
