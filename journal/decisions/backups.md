# Backups: a wide read that stays open

2027-01-01 · events · replaced in part by [A logged cut](a-logged-cut.md)

**Problem.** A backup must be one consistent cut of a subtree across all its shards, taken during play, and must load
into a cluster of another shape. Copying each shard's checkpoint gives neither: the copies are of different moments,
and are tied to the old placement. That option was not built.

**Chosen.** The cut of a wide read already makes a consistent snapshot with a stamp. A backup keeps it open under a
10 s lease, and reads it in chunks of 128 KiB, one at a time. The price: it lives in the leaders' memory, so a failover
restarts the backup, and it holds moves off.

**What the first design got wrong.** All were found by reading the engine, before any test failed.
1. *Walking the tree misses state.* A deleted context can still have follow-ups to deliver, and the directory of names
   then lived at paths where no context exists. So a backup walks each shard's page keys.
2. *Loading timers and follow-ups in a second pass is not safe.* A context that is loaded early could cancel a timer
   that is not there yet, or send a follow-up whose `ack` covers older ones. And a move during the restore would wake
   them. Now every cell is loaded in one pass, with a `DORMANT` cell beside it that a last pass removes.
3. *A snapshot that starts at the cut loses follow-ups.* Shards are cut at different instants. The receiver, already
   cut, applies one; the sender, still held, strikes it off; neither snapshot has it. Copying now starts when a shard's
   writes stop. That allows the opposite, a sender that still has what the receiver has forgotten, so a follow-up
   under the receiver's floor now counts as delivered.
4. *An event that writes only on other shards* could commit while its home is held, and be in the backup without its
   retry record. Such events now wait for the hold.
5. A limit of 1 MB on values, so that a cell fits a call, was planned. Long values are split instead.

**Checked.** `loom-sim 0..600 --backups` restored 26,014 backups taken in storms, and each matched the model at its
stamp. But with either rule of 3, or the rule of 4, removed, those 600 seeds still passed: the windows are too narrow
for chance. So both rules of 3 have a script, which fails without its rule. Rule 4 has none, since no workload has a
follow-up that writes only on other shards; it rests on the argument.

**Measured** with `emberfall/play/scripts/backup-under-load`: `peak.toml` on eight nodes, with one backup straight after another from
second 20 to 40.

| load average on 32 cores | backups in 20 s | p99 of the six 10 s windows, ms (backups in bold) | restore into five nodes |
| --- | --- | --- | --- |
| 63 | 14, of 30.7 MiB and 20,603 contexts | 17.7, 25.1, **33.8, 22.5**, 42.5, 37.4 | 1.9 s, `audit` right |

The machine was shared with builds and other runs, and windows with no backup also passed the goal of 25 ms. So this
run neither shows that goal met nor shows a cost in latency. The nodes' CPU rose from about 125 to 150 µs an event.
