# A second reading of bans and members, and clients' records

2027-01-10 · testing · current

A model that wrote none of them read the changes since 7a0581c4 to bans, rules, fitness, drains and lost nodes, and ran what it suspected. It then had clients' records checked while nodes failed.
"By reading" means that nothing was run for that verdict.

## What broke

Each has a simulator's script that failed before its fix.

| what | how it showed | fix |
| --- | --- | --- |
| A node that had been cut off for ten minutes believed a step of its own clock, and still counted its time as confirmed. | Back beside one other node, it made a ban of an hour last 25. | It dates the ban by a peer that knows the time, or refuses it. |
| A record lists at most 32 strangers that its node can't dial, and a placer moves on only once a link is listed. | Among 40 newcomers that a leader could not dial, the one that it could was never tried, and a lost replica was not replaced. | What a repair asks about is always listed. The bound stays for foundings and tidy moves, which could flood gossip. |
| A newcomer put an orphan's adoption aside for one review in 5 s, and trying links takes longer than that. | Beside an orphan without a quorum it founded no shard. | It tries the links during the last 2 s of its wait. |
| A node confirmed a saved ban only once its disk had nothing more to save. | In a steady wave a ban waited for later ones. On real nodes with slow disks, 80 bans a second waited up to 3.6 s, and 3.5 s on 7a0581c4 (one run each). | It is confirmed with the writes that hold it. The script allows 0.5 s. |
| The simulator noted whom a machine hears only from the first wrong clock on. | Two fast clocks of five passed for a majority, so late timers were excused, and the checker's own test failed. | It notes them from the start. |

Two first attempts proved nothing. The script for the orphan passed, probably because it had killed two nodes whose shards the newcomer could adopt. And disks that were cut to just above their use refused a ban, with most of that use in the log.
Disks that events had filled took 30 of 30 bans and a rule on real nodes, and a script now holds that.

## Fix by fix

| fix | verdict |
| --- | --- |
| One order of bans and rules | Holds. `record_bans` is new: six operators change three subjects while the root shard's leader and another node are killed, stopped, paused or wiped, and while all are killed. It fails on 7a0581c4. |
| A lift stays, also for backups, rescues and forks | Holds, by reading. |
| The takeover from format 9 | Holds, by reading. If it should miss a ban, that is logged once a node that has it is heard. |
| Bans in 64 items | Holds, by reading. They go into the log ahead of the directory that they replace. |
| Fitness | Broke twice, as above. By reading, `/healthz` has no lasting reason to fail that leaves a node fit, while gossip can reach it. The guarantees lacked one exception, `init`, and now name it. Three older checks of an outage of DNS, a one-way firewall and a new authority passed. |
| Drains, a lost node's build, a value without its new member | Hold, by reading. |
| A revival beside a wiped disk | Holds, by reading. The real cluster could be taken for the revival only beside a copy that went on without a recovery election, which takes images with their memory. |

## The limits

| limit | attack | verdict |
| --- | --- | --- |
| A former group goes on, by a declaration or beside a wiped disk | Can it do without an old image? | No, by reading. Wiped and declared members then exceed the tolerance, which an election counts. It stands. The guarantees now say that the real cluster never gets what the former group confirms. |
| An image with its memory | Is there really nothing to tell it from a pause? | Not among the nodes. But some hypervisors give a resumed image a new generation id, which Loom does not read. So it is a limit of Loom on those, and not an impossibility. |

## Changed tests

| test | verdict |
| --- | --- |
| Rules that name a version; the wiped keeper; testimony to slow clocks; the members' model; the pinned formats | As strict, or stricter. |
| `a_lead_that_goes_back_finds_its_pages_built` | As strict. Only its set-up waits for the same long tail. |
| The founders with an old image | Stricter, with three worlds for one. |
| The image with its memory | It had lost the world in which data is lost. That is back. |
| `a_visit_outlasts_a_move_and_failovers_and_lapses_once_its_node_is_dead` | Its bounds are the same. It is narrower, since the dying node now leads nothing. The old one assumed that no handover follows, which nothing promises. |
| The refusal of a backup without `takes_bans` | Deleted with its code. A `loom` from before that flag is no longer stopped from leaving bans out. |

## Clients' records

The programs were release builds without LTO, with their data in memory. They had four shared cores, and the machine's load was 55 to 280 on 32. These are all the runs on release builds of the new code.
Build A is 98022124 with the fixes above. Build B is 0fa31044 with them, and build C is c8e732df.

| build | run | result |
| --- | --- | --- |
| A | `record_all.py`, all 32 profiles, seed 73101 | 460,258 events, and no promise broken |
| A | `namesakes` and `piecemeal`, seed 73102, with a stricter judge of namesakes that another has since replaced | no promise broken |
| B | 9 profiles, seed 73104, with the judge of C | 92,998 events, and no promise broken. Five more were stopped unfinished, to go on with C |
| C | the other 23 profiles, seed 73104 | 246,140 events, and no promise broken |
| B | `record_bans`, seed 73103 | 1,525 changes made and 1,209 refused, in one order |
| A | `small-evening.toml --secure` | **It failed `moves`.** All 1,728,168 answers were right. A call that no move concerned waited 805 ms during a wave of moves |
| B | the same | It passed, with 1,726,967 answers. The longest wait was 497 ms |
| B | ten newcomers without the id, ten that nobody can dial, and both controls | all four passed |

The failure is a wait, and no wrong answer. The runner reported that its own machine was the limit in 88 of 90 s, so the busy machine is the likely cause. That is not proved, and B's run does not settle it.

The judge had cases for 127 promises. Of those in [the list](../../testing/promises.md) whose words or checks have changed since 7a0581c4, it had cases for P2, P28, P33, P35, P47, P91, P93, P98, P105, P132, P154, though not for each new clause.
In 63 of those 64 runs the judge found the lanes short of CPU, and so left out its five promises about promptness. P15 and P147 have the runs above. No record judged P26, P108, P119, P164.

## Leads

- A ban may wait behind a flood of writes at the root shard. Its leader drops the request while the open batch has no room, and waiting calls take any room at once. A script for that was not finished.
- While no node has the cluster's id, a node that stays down after a full stop is taken to have it. By reading, all others are then unfit and nothing is repaired, until they get the id.
