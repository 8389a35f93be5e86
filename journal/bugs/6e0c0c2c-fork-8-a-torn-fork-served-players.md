# fork-8: a fork of snapshots from different moments served players

2027-01-10 · identity · current

**Who found it.** It was a known issue, left by [quorum-4](6e0c0c2c-quorum-4-fork-of-different-moments.md).

**How it showed.** `quorum_fork_serves_only_if_whole`: every node confirmed a game server's events in a world that lacked a bank. Only `status` said so.

**Cause.** The shards were compared only while they already served, and the verdict stopped nothing.

**Fix.** What no snapshot has can't be brought back, so such a fork is refused. `fork` leaves the file `unproven`, and a node that has it serves only operators. A leader there reports its shard as in doubt until it has heard the new history of every shard that it relies on. Once no shard is in doubt or torn, each node lets players in and removes the file. `--even-if-torn` leaves no file, for tests that can do with such a world.

| option | why not |
| --- | --- |
| Close the fork when a shard is found torn | It would have confirmed events by then. A later `loom lost` would also close a fork that had long been in use. |
| Compare anew at each start | One shard without a leader would then keep players from all others. |
| A gossiped record, as for a restore | A copy that is forked late would close the cluster again. |

**What is left.** Disks of format 8 or earlier record no reliances, and so pass. Nothing else on them shows a torn event. Operators are served, and so is everybody under `--insecure`. Timers and tasks run. A node that joins with an empty disk has no such file, and serves.

**Tests.** That check. `rescue_left_torn_fork_of_an_earlier_release` shows what is left, and is expected to fail.

**Cost.** A whole fork serves players about a second later, and not before every shard has had a leader. Scripts that fork a running cluster's snapshots need the flag.
