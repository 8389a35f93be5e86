# A shard's next leader keeps its pages built

2027-01-08 · replication and disks · current

This replaces the checkpoint before a handover, of [outside-1](../bugs/outside-1-outside-2-stalls-of-a-hot-room.md) and [silent machines](silent-machines.md).

**The problem.** A new leader read its tail, and then built every page on its lane while events waited. It did so after a failure, and again when the lead went home.

- With 21,000 players and 15,600 events/s a shard, a machine that fell silent cost its players 3.1 s, of which the election was 0.4. The p99 of those 10 s was 1,835 ms.
- In `festival-kill`, the slow bystanders came 3 s after the killed node's restart. The logs of one such run had the checkpoint for the handover from second 32.1, and the new term at 32.9. Second 32 was the bystanders' worst. No snapshot was sent.
- In the same run, at only 25,000 events/s in all, a kill cost 1.7 s. The tail had 43 MB, and reading it took 0.26 s of that.

**The roofline.** Building one such shard's pages takes about 1.5 core-seconds: half for replaying runs, and a quarter for reading images. Its new lane has a third of a core to spare at best, so that work can't follow the failure.
What must remain is the silence of 375 ms, and the time to clear the calls of that span.

| option | verdict |
| --- | --- |
| A checkpoint before each handover, as it was | It runs on the lane that has two shards, does nothing for a failure, and still leaves every page to be read |
| Build in side jobs from the first suspicion | Not built. There are 200 ms before the election, and none after a kill |
| Keep the tail current, and apply a page's runs at its first use | Not built. It would cost about a quarter as much in steady state, but leaves half of the 1.5 s after the failure |
| **The heir applies the log to the pages that it writes** | **Chosen.** A planned handover needs this mechanism anyway |

## What was built
- Every 20 ms a side job adds the new entries to the heir's tail, applies them to the pages that are built, and builds some more. The set is only a cache, so a failed read or a lack of memory just leaves a page cold.
- The engine takes a page at its first use. Taking all at once would stop the lane for tens of milliseconds (estimated). A page that the new term writes without loading it is dropped from the set.
- A transferee counts as warm once a step has read few new pages. A node's lanes are handed their shards in turn, 50 ms apart.
- An engine's pages are freed in a side job. The lane that gave a shard back used to free them itself.
- A lane that has been full for 3 s stops keeping warm.

## Figures
These are single runs on 32 cores, 3f082dfc first. `silent-machine.toml` has six nodes of one core, and the wide run four times that on four cores each. The host withheld some time from the first old run.

| | before | after |
| --- | --- | --- |
| silent: p99 of the worst 10 s; longest wait; bystanders' longest | 1,835; 3,058; 290 ms | 137; 700; 55 ms |
| kill: the same | 270; 792; 59 ms | 13; 52; 38 ms |
| wide, silent | 1,737; 3,293; 928 ms | 426; 2,489; 221 ms |
| wide, kill | 549; 2,822; 280 ms | 176; 1,207; 523 ms |
| wide: µs of CPU an event in steady state; memory | 45.4; 5.7 GB | 48.3; 9.1 GB |

`known_busy_leader_is_stopped`, the last check of outside-1, has a page of 40 MB. Its longest wait fell from 0.78 s to 0.03 or 0.04 s, in three runs.

In the wide run each lane was three quarters busy, so a guest did not fit however warm it was, and about 1,700 moves followed.

Later single runs also had a cheaper engine and gateway. The host withheld time from some, which are marked.

| | |
| --- | --- |
| three pauses at 70,000 events/s: longest waits, which were 632 to 860 ms | 500, 512 and 565 ms; with time withheld, 502, 534 and 655 |
| shards of 83,000 players at 15,600 events/s: longest wait after a pause; after a kill | 611; 249 ms. With time withheld, 898; 121 |
| `festival-kill`, cut to 50 s: the slowest bystander around the faults | 213 ms with some time withheld, and 3,621 with much. Before those gains it was 1,843 |
| two nodes of six fall silent, with time withheld | 2.3 s, and 1.1 s for bystanders when they came back |
| `lose-two`: longest wait; bystanders' p99 | 2.1 s; 225 ms before those gains. With time withheld, and an 8% higher load: **5.2 s; given up,** and **6.8 s; 658 ms** |

**What is still open.** A shard whose heir fails with its leader starts cold, as before. And the standby's CPU is missed where lanes are full: it is about 4 µs an event on separate machines.

## What failed
- **The first version cost 5.1 of 53 µs an event,** mostly in misses of the cache. Applying writes in groups, with three passes of prefetching, brought that from about 9% of the nodes' samples to 6%, though on another scenario.
- **Heirs were chosen by load, and changed within 5 s.** After one failure they changed again and again, each time for 1.5 core-seconds. The next kill met a half-warm heir, and cost 3.4 s.
  An heir now stays for 30 s, and until the next is warm.
- **Each heir had a pace of its own, and read its first tail with none.** Two seconds after two nodes of six fell silent, a lane without a guest made its own calls wait for 2.4 s. That is when shards name new heirs, and they prefer such lanes.
  A lane's heirs now take turns, for a sixth of the time, read their tails in steps, and are two at most.
- **The shift in timing showed a race.** A leader that woke between the pre-vote and the vote renewed its followers' leases. They refused the candidate, whose term then deposed the leader, and the shard stood for a second timeout.
  `a_leader_that_wakes_during_the_election_leaves_its_shard_with_a_leader` failed with 730 ms. Such a leader now campaigns at once.
