# What Loom promises

2027-01-02 · testing and measuring · current

This is the list of what the brief, the protocol and the project's documents promise at f884216. A model that wrote none of the code made it.
**It is frozen:** a later document can add a promise, but can't weaken or remove one. Each broken promise is a bug, even if
[`limits.md`](../../docs/known-issues.md) knows of it. Where documents disagree the stronger promise is listed, and [the narrowings](#narrowings) are at the end.
Only the verdicts may change.

**Sources.** *brief* is the statement of what Loom was to be, quoted below. *proto* is the specification that it was written to, from which [`protocol.md`](../../docs/protocol.md) comes.
Other names are the project's `README.md`, `SECURITY.md`, `docs/NAME.md` and the clients' READMEs.

**Checks.** *The judge* is an independent load generator and checker, which is not part of this repository. It runs each node of Emberfall as a process, records what its clients
send and get back while nodes fail, and replays the record. *J x* is its check x, and *conform* its test of the protocol. *B x* is the check x of
[`python3 -m testing.blackbox run`](2027-01-02-verification.md), *Bc x* that of `run --caravan`, and *D x* the drill x. *R x* is [`testing/repro/run x`](../../testing/repro/README.md).
*T x* is one of the project's own tests (in `testing/system/tests`, unless it says sim). *None* means that nothing did at f884216.

**Verdicts.** Each table has two columns of them. The first is that of the review of f884216, which made the runs and also searched for bugs. *BROKEN* there names findings that
were shown by a run or a test, however rare their cause; [`testing/repro`](../../testing/repro/README.md#findings-and-their-checks) has their checks. *Not checked* means that no run
from outside reached it, and that no finding names it. The second is that of [the latest run](#the-latest-run). *Held* names the runs in which no breach was seen, and **does not
lift a finding:** most findings need a cause that these runs don't have. A run that could not be judged has not passed.
*Still open* names the bugs that the README's known issues list at fb0bbe97, in whole or in part, whether the review found them or not. What remains of one may break another promise than it first did.
*Reproductions passed* names the review's findings that were no longer listed at c191fe7, if all of the review's checks of them passed there. Their checks on real processes [passed again at b92a17b9](#the-reproductions). A finding that is named in neither way has been fixed by its authors' account, in [the journal](../README.md#bugs), and any such check of it passed at b92a17b9 too. **The reproductions were last run there,** and not at fb0bbe97, whose code differs.

## The latest run

It was made on 2 January 2027 at fb0bbe97, once, by a model that had written none of the code. It had 20 cores of a machine whose other 12 had other work for part of the time, and the nodes' files were in memory.
Of 33 runs, 31 held and 2 failed. **`festival-kill` and `lose-two` broke P40,** as they did at b92a17b9. Those are the known issues promises-8 and promises-2, and no other promise was seen broken.
`drill-a-home-is-flooded` held. At f931de4a and b92a17b9 it had shown no breach, but [fell short of the overload that it demands](../bugs/flood-drill-counted-unread-time.md#a-flood-that-falls-short). It has not been mended, and reached it this time.
The load of `lose-two` and `busy-moves` follows the capacity that `flood` measures, which was 234,293 events/s, against 280,152 at b92a17b9, 331,480 at d4520ec1 and 236,245 at f931de4a.
No run lost an acknowledged event, applied one twice or gave a wrong answer, and no node crashed.
At b92a17b9, 29 held and 4 failed. At d4520ec1, 29 held, 2 failed and 2 were too overloaded to be judged. At f931de4a, 31 held and 2 failed, at fad8067, 31 and 2, at a5562a9, 31 and 2, at 52a101c, 32 and 1, at 82a6175, 30 and 3, at c191fe7, 27 and 6, and at f884216, 24 and 9.
Only fad8067 had [a change to the balancer's and the placer's rules](../bugs/promises-2-promises-8-a-full-lane-in-a-warm-cluster.md#why-it-was-undone), which was then undone.
In `festival-kill`, P57 broke at fad8067, in a run by the model that wrote the code at cfa1d5d2 and at f931de4a. It has held three times since [a fix](../bugs/cluster-12-promises-3-folding-back.md#an-owner-takes-back-what-it-bore).
That run's slowest bystander took 2,769 ms at a5562a9, then 799, 1,028 and 3,162 ms in those three, 1,499 ms at d4520ec1, 1,622 ms at b92a17b9, and now 2,056 ms. The nodes took 60 µs of CPU for each of its events, against 50 at b92a17b9 and 59 at d4520ec1, and the judge 28, against 25 and 28.
The builds were not compared side by side, so single runs can't tell whether the machine or the code is why.
At d4520ec1 `mirrors` broke P55: during one of 69 judged moves, 3 s after two nodes had been cut off, the other rooms at one node committed nothing for 303 ms, where the limit is 300. The call that ended the gap had itself waited for 113 ms.
The record did not say whether the move or the cut was why. That did not recur, and nothing was done to mend it.
At b92a17b9 `one-cell` broke P42: 35 calls had no answer for 5.7 s, with no fault, [for a reason that is not established](../bugs/outside-3-one-connection-fell-silent.md). That did not recur either, and has no fix.
A `+` stands for P1, P17-21, P28-30, P38, P49 and P70-74, which every run of the judge checks. A *bystander* is an event that needs no failed node.

| run | promises | at f884216 | at 52a101c | at a5562a9 | at fad8067 | at f931de4a | at d4520ec1 | at b92a17b9 | at fb0bbe97 | seen at fb0bbe97 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `conform` | P7 P30 P31 P35 P37 P47 P56 P62 P77 P84 P85 P101 P102 P106 P112-114 | held | held | held | held | held | held | held | held | all 806 cases |
| `failures` | + P2 P6 P39 P40 P42 P50 | broken | held | held | held | held | held | held | held | 4,565,062 events; 6 faults: longest wait 1237 ms; the slowest bystander took 138 ms |
| `no-spare` | + P2 P39 P40 P52 | held | held | held | held | held | held | held | held | 267,044 events; 4 faults: longest wait 726 ms; the slowest bystander took 99 ms |
| `flapping` | + P39 P40 | held | held | held | held | held | held | held | held | 231,896 events; 7 faults: longest wait 1026 ms; the slowest bystander took 99 ms |
| `long-cut` | + P39 P73 | held | held | held | held | held | held | held | held | 132,115 events; 1 fault: longest wait 42 ms; the slowest bystander took 11 ms |
| `bystanders` | + P39 P40 | held | held | held | held | held | held | held | held | 560,510 events; 6 faults: longest wait 2005 ms; the slowest bystander took 62 ms |
| `handover` | P40 | broken | held | held | held | held | held | held | held | a player whose room is on a healthy node waited 0.00, 0.01, 0.01 s |
| `mirrors` | + P2 P39 P40 P78-82 P84 | broken | held | broken | held | held | broken | held | held | 244,654 events; 6 faults: longest wait 1076 ms; the slowest bystander took 65 ms |
| `same-move` | P56 | broken | held | held | held | held | held | held | held | statuses [200, 200] after 0.0 s; the room is on n4, asked n4 |
| `hot-move` | + P52-56 | held | held | held | held | held | held | held | held | 2,078,105 events; 50 moves: p99 pause 29 ms, elsewhere 57 ms, 0 failed |
| `convoy` | + P23 P24 | broken | held | held | held | held | held | held | held | 1,813,751 events; rooms' worst p99 21 ms |
| `festival` | + P52 P53 P57 | held | held | held | held | held | held | held | held | 4,311,557 events; on 1, 8 and 1 nodes; worst p99 20 ms; 278 automatic moves admit to 80 ms at p99 |
| `festival-kill` | + P39 P40 P57 | broken | broken | broken | broken | broken | broken | broken | **BROKEN** | broke P40: 5,111,307 events; on 1, 5 and 1 nodes; worst p99 1671 ms; 2 faults: longest wait 2985 ms; the slowest bystander took 2056 ms. **P40:** the festival's node was killed at 27.2 s, at 115,000 events/s, and restarted at 30.2 s. The p99 of all events was 0.4 to 2.1 s in seconds 27 to 34, and 12 ms in second 35. That of the bystanders was worst in second 29, with 1.1 s. That fits promises-8. **P57 held:** the region folded back in 31 s |
| `one-cell` | + P23 P42 P60 | held | held | held | held | held | held | broken | held | 199,950 events; longest wait for an outcome 19.1 s. Its sockets were sampled once a second, and no timer was seen to back off |
| `flood` | + P42 P60 P61 P65 | held | held | held | held | held | held | held | held | 4,551,144 events; capacity 234,293/s; p99 4 s after the flood 4 ms |
| `lose-two` | + P39 P40 P61 | broken | held | held | broken | held at p99 | not judged | broken | **BROKEN** | broke P40: 3,791,759 events; 1 fault: longest wait 5233 ms; the bystander at p99 was given up. **P40:** at 164,000 events/s, 277,453 events were given up, all from the second of the kill on, and 253,326 of them unsent. That is promises-2 |
| `busy-moves` | + P52 P53 P55 P56 | broken | held | held | held | held | not judged | held | held | 3,737,872 events; 15 moves: p99 pause 84 ms, elsewhere 90 ms, 0 failed; 44 automatic moves admit to 46 ms at p99. The cluster was full, and 145,063 events were given up unsent |
| `blackbox` | P1 P2 P6 P14 P15 P17-20 P23 P28-30 P32 P38-40 P42 P47-50 P53 P55 P70-74 P78-82 P102 P112 P113 | held | held | held | held | held | held | held | held | 14 checks, 2,259,605 cases |
| `caravan` | P15 P28-30 P33 P34 P39 P42 P66 P76 P89-91 P93 | held | held | held | held | held | held | held | held | 10 checks, 83,248 cases |
| `drill-a-land-rush` | P59 | held | held | held | held | held | held | held | held | 1 check, 95,521 cases |
| `drill-a-backup-meets-a-failure` | P107 | held | held | held | held | held | held | held | held | 1 check, 98,726 cases |
| `drill-liars-jump-the-queue` | P64 | held | held | held | held | held | held | held | held | 1 check, 158,308 cases |
| `drill-a-home-is-flooded` | P37 P42 P62-65 | broken | held | held | held | failed | held | failed | held | 1 check, 317,991 cases |
| `drill-an-unread-page-rots` | P10 | held | held | held | held | held | held | held | held | 1 check, 9,040 cases |
| `drill-tolerates-falls-in-time` | P15 | held | held | held | held | held | held | held | held | 1 check, 13 cases |
| `drill-a-subscriber-is-cut-off` | P44 | held | held | held | held | held | held | held | held | 1 check, 4 cases |
| `drill-a-zone-is-lost` | P7 | held | held | held | held | held | held | held | held | 1 check, 10 cases |
| `drill-an-old-declaration-is-not-held-against-a-node` | P104 | held | held | held | held | held | held | held | held | 1 check, 29 cases |
| `drill-lost-right-after-restarts` | P4 P104 | held | held | held | held | held | held | held | held | 1 check, 133 cases |
| `drill-all-reboot-and-one-stays-away` | P4 P103 | held | held | held | held | held | held | held | held | 1 check, 6 cases |
| `drill-three-disks-lost` | P5 | held | held | held | held | held | held | held | held | 1 check, 3 cases |
| `drill-founding-is-cut-short` | P101 | held | held | held | held | held | held | held | held | 1 check, 72 cases |
| `drill-founding` | P16 P101 P103 | held | held | held | held | held | held | held | held | 1 check, 6 cases |

### The reproductions
They were not repeated at fb0bbe97. At b92a17b9 a model that had written none of the code ran all 152 of the review's reproductions on real processes, each once, as they were written for f884216, with all four clients. Two to four ran at a time on ten cores.
The review's patches for the project's own suites were not run. 149 passed: 55 of the 56 of lost data and wrong answers, with the guards, all 48 of crashes and hangs, all 12 of security, and 34 of the other 36. These did not:

| check | seen | reading |
| --- | --- | --- |
| `engine_model` | one event got `handler_failed`, where the model had a result | That event has a `Travel` within a `Tell`, which can drop a parcel. That model allows it, but it is now rejected (features-4). The project's copy expects the rejection, still compares every reply, and passed with 21,290 events. |
| `features_restore_expires_itself` | the restore ended, and its timer had not run after 10 s | That timer was not yet due. The project's copy waits for the same 10 s from when it is due, and passed. |
| `features_wrong_clock_later` | 65 of 107 new calls were `expired` | This is features-14, which is open. The check is expected to fail. |

At f931de4a the same 149 had passed. At c191fe7, 110 of 113 had passed. The first two above failed there too, and so did `features_turn_of_follow_ups` ([known-11](../bugs/known-11-follow-ups-kept-clients-out.md#a-second-opinion)), which has passed since.

### Upgrades of real directories
One upgrade to fb0bbe97 was made, once. Five nodes of b92a17b9 ran Emberfall under load and kills, and were then all killed. The new build was started on the same directories, with more load and two more nodes killed.
The judge replayed the 708,684 events as one record, and all its checks held. **No directory of an older build was opened with fb0bbe97 in this check,** and `features_world` was not run. The rest of this section is of b92a17b9.

Builds of f884216 (format 4) and of f931de4a (format 5) each made data directories under load, with kills. All nodes were then stopped while the clients went on, and b92a17b9 was started on the same directories, with more load and more kills.
Each of the eight runs was made once, and **none lost or repeated anything.** The directories were small, and no power was lost. The scripts are not part of this repository.
Eight such runs from f884216 and a5562a9 to f931de4a had held too, without the last row's checks.

| application | nodes, and how they were stopped | what was checked |
| --- | --- | --- |
| Emberfall | five, killed | The judge replayed each run's 708,000 events as one record, with moves, retries, outputs and mirrors. All its checks held. |
| `features_world` | five, killed; five, by SIGTERM; one with `tolerate` 0, killed | About 500 timers, some tasks and 20 dead letters were pending at the stop. Each timer and task ended once, the letters were unchanged, the coins and names added up, and every confirmed addition to a counter was there. 500 retries of the old build's calls got their old stamps. The cluster was healthy within 1 s of the start. |
| its unique names, in the same runs | as above | Just before the stop, 24 accounts changed owner up to three times, and half of them were deleted. Where five nodes were killed, the root's was paused first, so that the directory would not have heard of most of those 60 changes. How many were pending was not counted. Afterwards each of 72 names was found at its holder or nowhere, and was taken or free accordingly. A letter by name reached each of the 24, or its successor, and deleting the regions freed every name. |

## The brief

> Failures that only appear at scale:
> - A hot room taking 20,000 events/s is migrated. Events in flight must be neither lost nor applied twice, and the pause must stay short.
> - Events that touch a parent context queue behind it. A busy region root can convoy or deadlock thousands of room events.
> - With 800 machines, one dies every few minutes. Replaying its roughly 75 room contexts (about 2,500 contexts counting player inventories) must not block the other 799 machines or flood the log store.
>
> Promises:
> - An acknowledged event survives any two machines crashing at once.
> - Every event applies to all the contexts it touches or to none. Committed events appear in one serial order, and each client's events keep their send order.
> - Client-visible outputs are released only after commit. A retried event id is applied at most once and returns the original result.
> - When a machine fails, events for its contexts may be delayed or refused with a retryable error for up to 10 seconds. Contexts on other machines keep committing.
> - Migrating a context never loses or duplicates an event, and it pauses that context for under 300 ms at p99.

It also says of a festival: "that region's load rises 40x within a minute. Its contexts must spread onto idle machines while play continues, and fold back afterward."

## Durability

| id | promise | source | what would catch a breach | review of f884216 | run of 2 January, fb0bbe97 |
| --- | --- | --- | --- | --- | --- |
| P1 | An acknowledged event survives any two machines crashing at once. | brief | J serial; B replay | **BROKEN:** disk-1 | held in every run of the judge, `blackbox`; reproductions passed: disk-1 |
| P2 | It also survives the loss of those two machines' disks, or their return with old disks; such a machine counts only once it has caught up. | proto | J serial with `wipe`, `rewind`; B replay | **BROKEN:** cluster-2, cluster-3, raft-1 | held in `failures`, `no-spare`, `mirrors`, `blackbox`; reproductions passed: cluster-3, raft-1; still open: cluster-2 |
| P3 | It survives a loss of power on any number of machines, which drops all that was not flushed. | proto | none on one machine; sim | **BROKEN:** disk-1, disk-2, disk-3 | not reached; reproductions passed: disk-1, disk-2, disk-3 |
| P4 | Where three of five copies reboot at once, the context waits for all five or for `lost`, and then serves. | proto; operations | D all_reboot_and_one_stays_away, lost_right_after_restarts | **BROKEN:** disk-2, raft-5 | held in `drill-lost-right-after-restarts`, `drill-all-reboot-and-one-stays-away`; reproductions passed: disk-2; still open: raft-5 |
| P5 | With more than two copies gone a shard answers `unavailable`, and never restarts empty. | guarantees | D three_disks_lost | **BROKEN:** raft-8 | held in `drill-three-disks-lost` |
| P6 | A restart is the same command line, whether the data directory is intact, old or empty, and the node serves again. | proto | B interface; J protocol | **BROKEN:** cluster-8, cluster-11, disk-2 | held in `failures`, `blackbox`; reproductions passed: cluster-8, cluster-11, disk-2 |
| P7 | No two copies of anything share a machine; with three zones none has more than two of five, so a zone may be lost. | proto | D a_zone_is_lost; conform | held: its drills | held in `conform`, `drill-a-zone-is-lost` |
| P8 | A start that fails removes no data. | guarantees; operations | R start_without_threads | held: its checks in `testing/repro`, which cover only a part | not reached; its reproduction passed at b92a17b9 |
| P9 | Damaged files are never served: they are set aside, the replica is rebuilt, and only then are they removed. | guarantees; operations | R start_with_damaged_log; T node::damage | **BROKEN:** disk-4 | not reached; still open: disk-4 |
| P10 | The scrub finds damage to a page that nobody reads, within an hour and nine more for each GiB. | guarantees; replication | D an_unread_page_rots | **BROKEN:** disk-10 | held in `drill-an-unread-page-rots`; reproductions passed: disk-10 |
| P11 | A full disk refuses writes, loses nothing, and recovers by itself; while a quorum has room the shard goes on. | budgets | T node::budgets | **BROKEN:** disk-1, disk-6, disk-7, disk-8, disk-9, raft-3, raft-5 | not reached; reproductions passed: disk-1, disk-6, disk-7, disk-8, raft-3; still open: disk-9, raft-5, shrink-1 |
| P12 | A write or flush that fails loses nothing, and the replica recovers by itself. | storage | sim | **BROKEN:** disk-1, disk-3, disk-5 | not reached; reproductions passed: disk-1, disk-3, disk-5 |
| P13 | A slow disk costs only time: with one slow follower, or a leader whose disk hangs for 3 s, the shard goes on. | budgets; replication | R slow_read; sim | **BROKEN:** features-6, raft-4 | not reached |
| P14 | Lost replicas are replaced without an operator (after 10 s unreachable), and `tolerates` returns to 2 by itself. | cluster; operations | B tolerates, interface | **BROKEN:** cluster-14, cluster-15, disk-10, raft-6, raft-7, raft-11 | held in `blackbox`; reproductions passed: disk-10, raft-7 |
| P15 | `tolerates` is how many more machines may be lost right now with every context still served. | proto | B tolerates; D tolerates_falls_in_time | **BROKEN:** cluster-9, disk-10 | held in `blackbox`, `caravan`, `drill-tolerates-falls-in-time`; reproductions passed: disk-10 |
| P16 | A cluster founded with `tolerate` 1 or 0 commits on two disks or one, and survives that many losses. | proto; guarantees | D founding | held: its drills | held in `drill-founding` |

## Atomicity and order

| id | promise | source | what would catch a breach | review of f884216 | run of 2 January, fb0bbe97 |
| --- | --- | --- | --- | --- | --- |
| P17 | Every event applies to all the contexts that it touches, or to none. | brief | J serial; B replay | held: every run of the judge, `blackbox` | held in every run of the judge, `blackbox` |
| P18 | Committed events appear in one serial order: run one at a time in bytewise stamp order, they give exactly the replies that were sent. Stamps are unique. | brief; proto | J serial; B replay | **BROKEN:** cluster-4 | held in every run of the judge, `blackbox`; reproductions passed: cluster-4; still open: cluster-4 |
| P19 | That order agrees with real time: an event sent after another's reply comes after it. So no read is stale. | proto | J order; B order | held: every run of the judge, `blackbox` | held in every run of the judge, `blackbox` |
| P20 | Each client's events take effect in `seq` order, with many in flight to any contexts, through retries and changes of node. | brief; proto | J order; B order | **BROKEN:** clients-1 | held in every run of the judge, `blackbox`; reproductions passed: clients-1 |
| P21 | A rejected event takes its place in the order and changes nothing. | proto | J serial; B replay | held: every run of the judge, `blackbox` | held in every run of the judge |
| P22 | An error, a panic or a passed limit undoes all effects, outputs, timers and follow-ups; an inner method's error undoes its own, on every shard. | guarantees; guide | T node::handlers; sim | not checked | not reached |
| P23 | Events never deadlock or starve, and clients never see an abort. | brief; README; guarantees | J protocol; B outcomes | **BROKEN:** promises-1, cluster-9, engine-2, engine-3, engine-7 | held in `convoy`, `one-cell`, `blackbox`; reproductions passed: engine-2, engine-3 |
| P24 | A busy region root does not convoy the rooms' events: an owner locks only what it uses. | brief; README | judge with `convoy.toml`, by its report | held: `convoy` | held in `convoy`; still open: outside-2 |
| P25 | Results, random numbers and limits are the same wherever contexts live. | guarantees | R apart | **BROKEN:** engine-3, engine-6, engine-8, engine-9 | not reached; reproductions passed: engine-3; still open: engine-8, engine-9, calls-1, names-1 |
| P26 | A value is the same after it has been stored, set on a timer, sent as a follow-up or passed to another context. | guide | R deep_value, apart_some_unit | **BROKEN:** engine-4, engine-5, engine-8 | not reached; reproductions passed: engine-4; still open: engine-5, engine-8 |
| P27 | An event that keeps making progress across shards is never timed out. | guarantees | R apart_loop | **BROKEN:** engine-3 | not reached; reproductions passed: engine-3 |

## Exactly once

| id | promise | source | what would catch a breach | review of f884216 | run of 2 January, fb0bbe97 |
| --- | --- | --- | --- | --- | --- |
| P28 | A retried event id is applied at most once. | brief | J serial, retry; B retries | **BROKEN:** clients-2, gateway-6 | held in every run of the judge, `blackbox`, `caravan`; reproductions passed: clients-2 |
| P29 | A retry within the window (10 minutes) gets the original `ok` or `rejected` and stamp, at any node, whatever crashed or moved. Read-only events too. | brief; proto | J retry; B retries | **BROKEN:** gateway-6 | held in every run of the judge, `blackbox`, `caravan`; still open: gateway-6 |
| P30 | `expired` comes only for an id older than the window or covered by `ack`, and a forgotten id is never applied again. | proto | J retry; B retries; conform | **BROKEN:** engine-11, features-14 | held in every run of the judge, `conform`, `blackbox`, `caravan`; reproductions passed: engine-11; still open: features-14 |
| P31 | A copy that got a final error was not applied. | proto | conform | **BROKEN:** engine-11 | held in `conform`; reproductions passed: engine-11; still open: gateway-6 |
| P32 | A retry record stays when its context is deleted or changes owner. | guarantees | B retries | held: `blackbox` | held in `blackbox` |
| P33 | Ids and `ack` are scoped to the token's subject and role. | proto | Bc ids are scoped; R namesake | held: `caravan` | held in `caravan` |
| P34 | A subject's records on one shard are bounded (64 MiB for a player) exactly, through failovers and moves; at the bound retries are answered, and an `ack` frees it. | guarantees | Bc retry records are bounded | held: `caravan` | held in `caravan` |
| P35 | A wrong clock, a client's or a node's, may get calls refused while it is wrong, and does no other harm. | proto | R wrong_clock; conform | **BROKEN:** clients-4, features-14 | held in `conform`; reproductions passed: clients-4; still open: features-14, timer-late |
| P36 | One wrong clock among two or more gets no call with a true `at` refused, and fires no timer early. | guarantees | R wrong_clock | held: its checks in `testing/repro`, which cover only a part | not reached; its reproduction passed at b92a17b9; the simulator [broke it](../bugs/timer-early-after-half-a-jump.md), and that is fixed |
| P37 | After a retryable error for `seq` n, the client's later calls on that connection get retryable errors until n comes again or is acknowledged, and no longer. | proto | conform; D the floods | held: `conform` | held in `conform`, `drill-a-home-is-flooded` |
| P38 | An answered call may be sent again anywhere, at any time, and does no harm. | proto | B retries; J retry | held: every run of the judge, `blackbox` | held in every run of the judge, `blackbox` |

## Failures and time

| id | promise | source | what would catch a breach | review of f884216 | run of 2 January, fb0bbe97 |
| --- | --- | --- | --- | --- | --- |
| P39 | When a machine fails, events for its contexts are delayed or refused, retryably, for at most 10 s. No wait passes 10 s. | brief; proto | J failover; B waits under 10 s | **BROKEN:** promises-2, engine-1, engine-7, features-6, features-10, raft-2, raft-3, raft-4, raft-9 | held in `failures`, `no-spare`, `flapping`, `long-cut`, `bystanders`, `mirrors`, `festival-kill`, `lose-two`, `blackbox`, `caravan`; reproductions passed: engine-1, features-10, raft-3; still open: promises-2, promises-8, known-1, known-5, cell-1, flood-1, raft-9 |
| P40 | Contexts on other machines keep committing: an event waits only if it needs a context on the failed machine, touches state held by an unfinished event that does, or follows its client's waiting event. | brief; proto | J failover (1 s); B a failure stays local (0.5 s) | **BROKEN:** promises-2, promises-4, engine-1, engine-2, engine-3, gateway-3, gateway-4, raft-2, raft-10 | **BROKEN** in `festival-kill`, `lose-two`; held in `failures`, `no-spare`, `flapping`, `bystanders`, `handover`, `mirrors`, `blackbox`; reproductions passed: engine-1, engine-2, engine-3; still open: promises-2, promises-8, outside-1, known-6 |
| P41 | Recovering a machine's 2,500 contexts blocks no other machine and does not flood the log store, among 800 machines of which one dies every few minutes. | brief | J failover, at ten nodes; `many-nodes.toml` | not checked | not reached; still open: known-6 |
| P42 | A running node answers every call within 5 s of reading it, if only with a retryable error, and pings at once. | proto | J overload; B answers within 5 s | **BROKEN:** clients-1, gateway-4, gateway-7 | held in `failures`, `one-cell`, `flood`, `blackbox`, `caravan`, `drill-a-home-is-flooded`; reproductions passed: clients-1; still open: outside-3 |
| P43 | A failed machine's shards elect leaders within tens of milliseconds if its ports refuse connections, and in about a second if it is silent. | guarantees | none; J and B report the waits | held: `smoke.toml` (49 ms after a kill), `handover` (0.5 s when silent) | not reached |
| P44 | A node that is cut off notices within half a second, and refuses calls with a `via` that leads away. | guarantees | D a_subscriber_is_cut_off, in part | held: its drill, which checks only a part | held in `drill-a-subscriber-is-cut-off` |
| P45 | A flapping or deaf follower deposes nobody. | replication | `flapping.toml`; sim | not checked | not reached |
| P46 | Loss of packets on a link costs only time, and no wait passes 10 s for it. | proto; operations | none on one machine | **BROKEN:** cluster-9 | not reached; still open: known-1 |
| P47 | `drain` returns when the node can be stopped without a client noticing. Restarted, it is `up` again. | proto | B a failure stays local; conform | **BROKEN:** cluster-1, engine-9 | held in `conform`, `blackbox`; reproductions passed: cluster-1; still open: engine-9 |
| P48 | On SIGTERM a node hands its shards over and answers its open calls, so a rolling restart goes unnoticed. | operations | B a failure stays local | held: `blackbox` | held in `blackbox`; still open: outside-1 |
| P49 | No node crashes or garbles a frame, and every valid call ends in `ok` or `rejected`. | proto | J protocol; B outcomes | **BROKEN:** clients-8, engine-2 | held in every run of the judge, `blackbox`; reproductions passed: engine-2; still open: clients-8, ack-2, gateway-6, relocated-1 |
| P50 | The survivors of any outage find each other, and serve without an operator. | cluster | B interface | **BROKEN:** cluster-8, disk-2 | held in `failures`, `blackbox`; reproductions passed: cluster-8, disk-2 |
| P51 | A handler that never returns stops one node, once, after 2 s of its own time; its call is then rejected everywhere. Slow reads and pauses don't count. | guarantees | T node::handlers; R slow_read | **BROKEN:** engine-2, engine-6, features-7 | not reached; reproductions passed: engine-2; still open: features-7 |

## Moves and balance

| id | promise | source | what would catch a breach | review of f884216 | run of 2 January, fb0bbe97 |
| --- | --- | --- | --- | --- | --- |
| P52 | Migrating a context never loses or duplicates an event. | brief | J serial; B replay | held: `hot-move` | held in `no-spare`, `hot-move`, `festival`, `busy-moves` |
| P53 | A move pauses its context for under 300 ms at p99, whatever its size and the load. | brief; proto | J migration; B moves | **BROKEN:** promises-6 | held in `hot-move`, `festival`, `blackbox`, `busy-moves`; still open: promises-6, promises-8 |
| P54 | That holds for a room which takes 20,000 events/s. | brief | J migration with `hot-move.toml` | held in `hot-move`, but 10 moves failed on a slower machine: promises-8 | held in `hot-move`; still open: promises-8 |
| P55 | A move pauses no other context at all. | proto | J migration; B moves (both allow 300 ms) | **BROKEN:** promises-6 | held in `mirrors`, `hot-move`, `blackbox`, `busy-moves`; still open: promises-6, promises-8 |
| P56 | `move` returns when the move is done, `where` then names the new node, and `moves` lists it. | proto | conform; J migration | **BROKEN:** promises-5, engine-9 | held in `conform`, `same-move`, `hot-move`, `busy-moves`; still open: engine-9, promises-8 |
| P57 | A region whose load rises 40 times within a minute spreads onto idle machines while play goes on, and folds back afterwards. | brief | judge with `festival.toml`, by its report | **BROKEN:** promises-3, cluster-12 | held in `festival`, `festival-kill`; still open: promises-8, cluster-12, slow-1 |
| P58 | Load that comes from timers is spread too, and automatic moves come to an end. | README; cluster | R timer_load; `steady.toml` | **BROKEN:** cluster-13 | not reached; still open: cluster-12 |
| P59 | Pins and rules of placement hold, and placing contexts as they are created changes no answer. | cluster; operator-api | D a_land_rush; sim | **BROKEN:** cluster-16 | held in `drill-a-land-rush`; reproductions passed: cluster-16 |

## Overload

| id | promise | source | what would catch a breach | review of f884216 | run of 2 January, fb0bbe97 |
| --- | --- | --- | --- | --- | --- |
| P60 | A client that keeps its windows gets an outcome or `"taken":false` within 10 s, whatever the load. | proto | J overload; blackbox `declines` | **BROKEN:** promises-1, engine-7 | held in `one-cell`, `flood`; still open: known-11, ack-1 |
| P61 | A copy that got `"taken":false` is never applied, so an event that is given up has certainly not happened. | proto; overload | J serial with `give_up`; blackbox `declines` | held: `flood`, `lose-two`, `busy-moves` | held in `flood`, `lose-two` |
| P62 | A connection's window is never under 1, and a pause (`after_ms`) is at most 5 s. | proto; guarantees | D the floods; conform | held: `conform` | held in `conform`, `drill-a-home-is-flooded` |
| P63 | A flood at one room hardly delays the others on its shard, and turns none of them away. | guarantees | D a_home_is_flooded, a_home_is_drowned | held: the drill `a_home_is_drowned` | held in `drill-a-home-is-flooded`; still open: known-11 |
| P64 | A client gains nothing by ignoring its windows, or by a false `at`. | guarantees | D liars_jump_the_queue, the floods | held: its drills | held in `drill-liars-jump-the-queue`, `drill-a-home-is-flooded` |
| P65 | An overloaded cluster keeps its speed, its memory level and its leaders, and is normal again as soon as the load is. | overload | D the floods; `flood-long.toml`, by its report | held: `flood`, for 7 s; its memory was not judged | held in `flood`, `drill-a-home-is-flooded` |
| P66 | Follow-ups are never declined, nor refused for a subject's bound. | guarantees | Bc follow-ups | held: `caravan` | held in `caravan` |
| P67 | A node's memory is bounded by `--memory-mib`, and does not grow without end. | budgets; operations | none | **BROKEN:** cluster-6, cluster-10, gateway-2 | not reached; reproductions passed: cluster-6; still open: cluster-10, known-3, nodes-1 |
| P68 | A node's files stay within `--disk-mib`; the log takes up to 768 MiB a lane, and a busy shard's files level off at twice its compressed pages. | budgets; storage | T node::budgets | **BROKEN:** disk-6, disk-8 | not reached; reproductions passed: disk-6, disk-8 |
| P69 | An idle shard writes nothing. | storage | none | **BROKEN:** raft-12 | not reached; still open: raft-12 |

## Outputs

| id | promise | source | what would catch a breach | review of f884216 | run of 2 January, fb0bbe97 |
| --- | --- | --- | --- | --- | --- |
| P70 | Outputs are released only after commit, each with its event's stamp. | brief; proto | J outputs; B outputs | **BROKEN:** gateway-1 | held in every run of the judge, `blackbox`; reproductions passed: gateway-1 |
| P71 | A context's outputs are numbered from 1 without holes, the same for every subscriber, through migration and failover. | proto | J outputs; B outputs | **BROKEN:** gateway-1 | held in every run of the judge, `blackbox`; reproductions passed: gateway-1 |
| P72 | The outputs of two events that conflict, or are one client's, keep that order. | proto | J outputs; B outputs | **BROKEN:** txn-1 | held in every run of the judge, `blackbox`; reproductions passed: txn-1 |
| P73 | A subscriber that keeps reading gets no `gap`. | proto | J outputs; B outputs; `long-cut.toml` | **BROKEN:** clients-7, gateway-5 | held in every run of the judge, `blackbox`; reproductions passed: gateway-5; still open: clients-7, known-5 |
| P74 | Nor does one that resumes within 10 s and 65,536 outputs. | proto | B outputs | **BROKEN:** gateway-5 | held in every run of the judge, `blackbox`; reproductions passed: gateway-5 |
| P75 | A subscriber that stops reading gets a `gap` or is disconnected, and slows nobody. | proto | T node::hogs | not checked | not reached |
| P76 | A subscription ends, after the last output, when its context is deleted or changes owner (with `moved_to`), also for one who resumes elsewhere. A move ends none. | proto; guarantees | Bc ends of subscriptions; R old_path | held: `caravan` | held in `caravan` |
| P77 | A subscription is refused with `no_such_context` or `forbidden`, and ends when the subscriber loses the right to it (within a second of its token's expiry). | proto; operations | conform; T node::security | held: `conform`, without tokens | held in `conform` |

## Mirrors

| id | promise | source | what would catch a breach | review of f884216 | run of 2 January, fb0bbe97 |
| --- | --- | --- | --- | --- | --- |
| P78 | Exact: after each update a mirror equals the view given by exactly the events stamped at or below its stamp, wherever children live. | proto | J mirrors; B mirrors are exact | **BROKEN:** clients-10, clients-13, txn-2 | held in `mirrors`, `blackbox`; reproductions passed: clients-10 |
| P79 | Forward: a mirror's stamps never fall, and it starts at or above any that the client had for that context. | proto | J mirrors; B mirrors are fresh | held: `mirrors`, `blackbox` | held in `mirrors`, `blackbox` |
| P80 | Fresh: the first update, and the answer to `sync`, reflect every event that was answered before they were asked for. | proto | J mirrors; B mirrors are fresh | held: `mirrors`, `blackbox` | held in `mirrors`, `blackbox` |
| P81 | Live: the first update comes within 10 s, and each change and `synced` within 1 s; within 10 s, or an error, only while a node has failed or calls wait. | proto | J mirrors; B mirrors are live | **BROKEN:** gateway-3, gateway-10 | held in `mirrors`, `blackbox`; still open: gateway-10, known-7 |
| P82 | Resume: after `from`, the first update applies to the client's copy, or is a snapshot. | proto | J mirrors; B mirrors are exact | held: `mirrors`, `blackbox` | held in `mirrors`, `blackbox` |
| P83 | Private: an update names nothing hidden from the caller at its stamp, except to remove it. A viewer that is removed gets `forbidden`. | proto; guide | T node::mirrors; sim | **BROKEN:** gateway-8 | not reached; reproductions passed: gateway-8 |
| P84 | A mirror ends only for a listed cause, with `too_large` never under 16 MiB. A move ends none. | proto | J mirrors; conform | **BROKEN:** clients-6, gateway-7 | held in `conform`, `mirrors` |
| P85 | Only a single large value takes a mirror's message past 64 KiB. | proto | conform | held: `conform` | held in `conform` |
| P86 | A mirror's client that stops reading slows nobody. | proto | T node::mirrors | **BROKEN:** gateway-2 | not reached |

## Timers, follow-ups, tasks and names

| id | promise | source | what would catch a breach | review of f884216 | run of 2 January, fb0bbe97 |
| --- | --- | --- | --- | --- | --- |
| P87 | A timer fires exactly once, never before its time, whatever fails, and goes with its context. | guarantees | T upheaval::timers; sim | **BROKEN:** features-5 | not reached; held at b92a17b9 in [the upgrades](#upgrades-of-real-directories) |
| P88 | Every period of a repeating timer is fired or counted as missed, exactly once. | guarantees | T upheaval::timers; sim | not checked | not reached |
| P89 | A follow-up ends in exactly one way: applied once, handled by its sender's `#[on_rejected]`, or kept as a dead letter. | guarantees | Bc follow-ups | **BROKEN:** features-3, features-6 | held in `caravan`; reproductions passed: features-3 |
| P90 | Follow-ups from one address to one address keep their order. | guarantees | Bc follow-ups | held: `caravan` | held in `caravan` |
| P91 | A follow-up goes after a context that changed owner, for at least the retry window, and reaches no other of its name. | guarantees | Bc follow-ups; R old_path_follow_up | held: `caravan` | held in `caravan` |
| P92 | A follow-up is stamped after the event that sent it. | guarantees | sim | not checked | not reached |
| P93 | Dead letters never expire, fail over and move; retrying one twice applies it once. | operations | Bc follow-ups | **BROKEN:** features-3 | held in `caravan`; reproductions passed: features-3 |
| P94 | A timer, follow-up or task that the build can't run is postponed, and not used up. | guarantees | sim; T upheaval::upgrades | not checked | not reached |
| P95 | No try of a task begins before its event has committed, and all its tries have one key. | guarantees | sim | not checked | not reached |
| P96 | A task ends in exactly one way: `#[on_finished]` commits once with the result of one try, or it is parked. It fails over, moves and changes owner with its context. | guarantees | sim | **BROKEN:** features-4, features-12 | not reached; reproductions passed: features-4 |
| P97 | At most `concurrency` tries of one kind run at once on one node. | guarantees | sim | not checked | not reached |
| P98 | No two contexts of a `unique` kind have one name at any point in the order, and a deletion frees the name. | guarantees | sim; T upheaval::identity | **BROKEN:** features-4, features-8, gateway-9 | not reached; held at b92a17b9 in [the upgrades](#upgrades-of-real-directories); reproductions passed: features-4, features-8, gateway-9; still open: cluster-4 |
| P99 | A follow-up by name reaches the context that has the name, exactly once and in order. | guarantees | sim; T upheaval::identity | **BROKEN:** features-8 | not reached; held at b92a17b9 in [the upgrades](#upgrades-of-real-directories); reproductions passed: features-8 |
| P100 | A findable context is found by name (a unique one as soon as it is created), and its old path says `moved_to`. | guide | T upheaval::finding | **BROKEN:** features-8 | not reached; held at b92a17b9 in [the upgrades](#upgrades-of-real-directories); reproductions passed: features-8 |

## Operating, deploying and backups

| id | promise | source | what would catch a breach | review of f884216 | run of 2 January, fb0bbe97 |
| --- | --- | --- | --- | --- | --- |
| P101 | `init` needs five machines unless told otherwise, and works once: later calls get 409, on a wiped node too. A failure during it loses nothing. | proto | D founding, founding_is_cut_short; conform | **BROKEN:** cluster-5 | held in `conform`, `drill-founding-is-cut-short`, `drill-founding`; still open: cluster-5 |
| P102 | Nodes that are started later join by themselves. | proto | B interface; conform | held: `blackbox` | held in `conform`, `blackbox` |
| P103 | `status` answers before `init`, and names the nodes' states and the machines that are awaited. | proto; operator-api | D founding, all_reboot_and_one_stays_away | held: its drills | held in `drill-all-reboot-and-one-stays-away`, `drill-founding` |
| P104 | `lost` is refused for a live node, is needed once, and is not held against a node that returns. | operator-api; cluster | D lost_right_after_restarts, an_old_declaration_is_not_held_against_a_node | **BROKEN:** cluster-2 | held in `drill-an-old-declaration-is-not-held-against-a-node`, `drill-lost-right-after-restarts`; still open: cluster-2, known-10 |
| P105 | `salvage` goes on from the best replica, and does nothing to a shard that does not need it. | operator-api | T lost_disks | **BROKEN:** cluster-2, cluster-4, cluster-7 | not reached; reproductions passed: cluster-4, cluster-7; still open: cluster-2, cluster-4, relocated-1 |
| P106 | `/healthz` is 200 when the node serves, `/readyz` only once a rolling restart may go on, and `/metrics` is Prometheus text. | proto; operations | conform; R metrics | **BROKEN:** they said that all was well with full disks, and at a node that was cut off (seen once); `conform` held | held in `conform` |
| P107 | A backup has the effects of exactly the events before one stamp, with timers, follow-ups, dead letters, tasks and retry records. | operations | D a_backup_meets_a_failure; sim | **BROKEN:** features-3, features-10, features-14 | held in `drill-a-backup-meets-a-failure`; reproductions passed: features-3, features-10; still open: features-14, restore-5 |
| P108 | A restore changes nothing if the file is damaged, partial or another application's, or if there is state at its root. It parks every task. | operations | the command's unit tests | **BROKEN:** access-4 | not reached; reproductions passed: access-4; still open: restore-4 |
| P109 | Additions to an application roll out one node at a time with no failed event, and an `#[upgrade]` runs once for each context. | guide | T upheaval::upgrades | **BROKEN:** features-1, features-8, gateway-6 | not reached; reproductions passed: features-8; still open: features-1 |
| P110 | A build that drops or retypes stored state without saying so is refused before it runs an event; state that a build can't read is never overwritten. | guide; operations | T upheaval::upgrades | **BROKEN:** features-1, features-2, features-5, features-15 | not reached; reproductions passed: features-2, features-15; still open: features-1, narrowed-integer-keys |
| P111 | Nodes of incompatible versions refuse each other, and a data directory of another format is refused and left untouched. | operations; releases | T node::bad_input | not checked | not reached |

## The interface, and security

| id | promise | source | what would catch a breach | review of f884216 | run of 2 January, fb0bbe97 |
| --- | --- | --- | --- | --- | --- |
| P112 | Every node takes calls for every context, over WebSocket and HTTP, with the stated messages, codes and statuses. Unknown fields are ignored. | proto | conform; B interface | held: `conform` | held in `conform`, `blackbox` |
| P113 | A call over 1 MiB is `too_large`. A bad frame gets an error, and closes no other connection. | proto | conform; B interface | **BROKEN:** clients-1 | held in `conform`, `blackbox`; reproductions passed: clients-1 |
| P114 | Any path of segments whose kinds and names have 1 to 64 legal characters is a context's name. | proto | conform | **BROKEN** for paths of over 700 bytes; `conform` held | held in `conform`; still open for paths of over 700 bytes |
| P115 | The binary encoding carries the same messages. | protocol | `emberfall play`; `testing/fuzz` | not checked | not reached |
| P116 | Without `--insecure`, nobody can call, subscribe, mirror or read without a valid token, or beyond its role and the application's rules. | SECURITY; proto | T node::security | **BROKEN:** features-8, gateway-8, gateway-9 | not reached; reproductions passed: features-8, gateway-8, gateway-9 |
| P117 | Nobody can pose as another subject, or as a node without the nodes' key. | SECURITY | T node::security; R namesake | held: its checks in `testing/repro`, which cover only a part | not reached |
| P118 | Nothing that a client can send stops a node, or damages, loses or repeats an answered event. | SECURITY | R deep_enum, forget; T node::attacks | **BROKEN:** access-3, engine-4, engine-6, features-7, gateway-4 | not reached; reproductions passed: access-3, engine-4; still open: features-7 |
| P119 | One caller can't hurt the others, or use a node's memory, disk or time beyond the limits for each caller. | SECURITY; guarantees | R flood, forget; T node::hogs | **BROKEN:** access-1, access-2, features-11, gateway-2, gateway-3, gateway-4, gateway-7 | not reached; still open: known-3 |
| P120 | No token or key appears in a log, a metric or an error, and an application's data runs no script in the dashboard. | SECURITY | T node::security | not checked | not reached |
| P121 | Passing a limit of the guide's table rejects the event with `handler_failed`, and harms nothing else. | guide | T node::extremes | **BROKEN:** clients-8, engine-2 | not reached; reproductions passed: engine-2; still open: clients-8 |

## Client libraries (Rust, TypeScript, C#, Python)

| id | promise | source | what would catch a breach | review of f884216 | run of 2 January, fb0bbe97 |
| --- | --- | --- | --- | --- | --- |
| P122 | A session's events take effect in the order of its calls, and each is repeated through every failure until it has an outcome, so a failing node costs only time. | clients' READMEs | `testing/clients` | **BROKEN:** clients-1, clients-2, clients-3, clients-4, clients-5, clients-8, clients-9, clients-12 | not reached; reproductions passed: clients-1, clients-2, clients-3, clients-4; still open: clients-8, clients-9 |
| P123 | A call that fails with `given_up` has certainly not happened. | clients' READMEs | `testing/clients` | not checked | not reached |
| P124 | Subscriptions and mirrors resume by themselves; a mirror is always the state at one stamp, follows a change of owner, and `reflect` waits until it shows the call. | clients' READMEs | `testing/clients` | **BROKEN:** clients-3, clients-6, clients-7, clients-10, clients-12 | not reached; reproductions passed: clients-3, clients-10; still open: clients-7 |
| P125 | A token's source is asked again at half of each token's life, and a token turns TLS on. | clients' READMEs | `testing/clients` | **BROKEN:** clients-11 | not reached |

## Promises added since f884216

| id | promise | source | what would catch a breach | run of 2 January, fb0bbe97 |
| --- | --- | --- | --- | --- |
| P126 | A handler that returns within its limit deposes nobody. | guarantees | R engine_slow_handler, engine_slow_timer, engine_slow_callee | not reached; those three passed at b92a17b9 |
| P127 | During a rolling upgrade a mirror shows only what every running build would show. | guarantees | T sim rollouts | not reached |

## Narrowings

In each row a document of f884216 took back part of a promise above, and the promise above is the one that counts. PLAN is its `PLAN.md`, which is gone. † marks a limit that was written or widened after a run had failed.

| of | what the project said instead | where |
| --- | --- | --- |
| P39, P40 | † If a failure leaves the others with more than they can run, the events of all full machines wait, for up to 36 s once. "A lane's own shard waits along with one that it has taken over." | limits 1; guarantees, Overload (0356d74) |
| P40 | † "A few bystanders wait, for reasons not established": 0.5 to 3.1 s. A handover to a dead node stalls a healthy shard. | limits 4 (896b7fb, 465d92a); PLAN 2 |
| P40 | † Further excuses for a wait: a stale route (100 to 200 ms), locks of an event that has been answered, any unfinished write beneath a snapshot read, and a shared core or disk. The checker counts no wait under 0.5 s. | guarantees, A failure stays local (0356d74); verification, Untested |
| P41 | † On one machine `many-nodes.toml` fails `bystanders`, which is listed as "not measured". | limits |
| P39, P60 | † The bound of 10 s fails if events across shards all want one cell, or if a lane is full only of reading. An earlier form of this limit went from 5 s of open work to 3 s after a drill failed. | limits 2; guarantees, Overload (6e7c566, be5971d) |
| P39, P73 | † On a starved network some clients wait for as long as it lasts, and a subscriber can get a gap. "Keeps reading" is redefined as keeping up, within 2 minutes or 66,560 outputs. | limits 5; guarantees, Outputs (b08c1da) |
| P46 | † A lossy link starves snapshot reads on Linux before 6.15. | limits 6 |
| P53, P54 | † Under heavy load a move "can pause a context for over 300 ms". Events across shards are kept out for up to 460 ms beforehand, which is not counted as a pause. | limits 3; guarantees, Overload and Moves (0356d74, b8f4286) |
| P55 | † A move can delay others' events by over 200 ms, and an owner's event that calls the subtree waits. The checker counts no such wait under 0.3 s. | limits 3; guarantees, Moves; verification, Untested |
| P57 | A room that is too hot to split stays on a slow machine, and no move is made while every other lane is nearly full. | limits 1 and 3 |
| P15 | † "Right now" becomes: too high for 400 ms and gossip's time, 2 s at a node that is cut off, and hours after a page rots. | guarantees, What `tolerates` says (cb10d17) |
| P3 | Damage to the last writes before a power loss passes for a torn write; with `tolerate` 0 they are gone. A wrong page image would reach all five replicas. | limits |
| P6 | Data directories of format 1 are refused. If a node is destroyed during `init`, the root shard waits for it. | limits; cluster, Limits |
| P11 | Disks that are full of pages refuse every event, also deletions, and do not recover by themselves. | limits; budgets |
| P26 | An untagged enum comes back as the first variant that fits, and so do three more cases of serde. | limits; guide |
| P29, P30 | † After an outage a call that is older than the window may still be applied, and not `expired`. A restore may expire its own calls. | guarantees, Exactly once (9f92ff3); PLAN 5 |
| P31 | A call that its client acknowledged while it was open can be refused as `expired` and yet applied. | limits |
| P35 | † A clock that was believed "can do later harm": new calls are `expired`, and follow-ups wait, when the true time reaches the forgotten dates. Timers may be early by a packet's time, or late. | limits; guarantees, Clocks (a062714) |
| P60 | `ack` is optional in *proto*, yet a subject that sends none, or uses 262,144 pairs of client and home, is refused until its records expire. | limits; guarantees, Exactly once |
| P67, P68 | The budget "is not held against the size of the process". Mirrored views, tasks, the retry records of many subjects and the copy that a deletion takes have no bound in all. An idle shard does not clean. Memory and disk grew by 4 to 5% late in an hour. | limits; budgets; PLAN 6 |
| P69 | "An idle shard may make checkpoints that only copy", twice a second. | PLAN 3 |
| P14 | † A snapshot can lose its log and be begun again, which left a replica unrepaired. | PLAN 1; verification |
| P78, P83 | A value that the build can't read is left out of a view. During a rolling upgrade old nodes still show a field that has lost its mark. | guarantees, Mirrors |
| P81, P84 | A view that has not got on for 5 s gets `unavailable`, and an undecided event across shards holds a whole view back. | guarantees, Mirrors |
| P91 | A follow-up "can't catch up with a context that never rests", and an address keeps only the last 16 forwardings. | guarantees |
| P96 | A task in a parcel that is never attached is lost and not parked. One whose context never rests gets no result. One that blocks its thread can't be timed out. | limits |
| P98 | A context that is detached and never attached keeps its name for good. | limits; guarantees |
| P51, P118 | A handler that overflows the stack or aborts is not contained. The same bug with other arguments stops another node. | guarantees; operations |
| P110 | The schema check goes by gossip, and does not cover the arguments of pending timers and follow-ups. | limits |
| P114 | A path of over 700 bytes is a `bad_request`. | docs/protocol.md |
| P119 | Limits hold for each caller at each node only, and count calls and not their time. A client can fill a shared context's dead letters, or a shared subject's records, and so get others refused. | limits |
