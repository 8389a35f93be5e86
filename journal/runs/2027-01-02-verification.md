# Checking the promises from outside

2027-01-02 · testing and measuring · replaced by [the later check](2027-01-02-promises.md)

`testing/blackbox/` holds the *black-box checker*: clients and checks that were written from the documents alone, in Python's standard
library, and share nothing with Loom or with `emberfall play`. It records what its clients send and get back while nodes
fail, and holds the record against each promise.

[`promises.md`](2027-01-02-promises.md) lists every promise with its latest verdict, and [`testing/repro/`](../../testing/repro/README.md) has a check for each bug that a review found.

    cargo build --release && testing/blackbox/check-here      # about 26 minutes; exits with 1 on a breach

Timing promises can only be judged on a machine with about eight idle cores. The steps can be run alone, as
`python3 -m testing.blackbox STEP FOLDER`:

| step | does |
| --- | --- |
| `run` | Starts seven nodes and plays. Meanwhile it kills, pauses, wipes, rewinds and reboots one, two or all, drains, restarts and adds one, and moves a context every 2 s. Then it checks. |
| `drill` | [Sixteen scripts](#the-drills) for what random faults never reach. `--only NAME` makes one. |
| `record --cluster HOST:PORT,…` | Plays against a running cluster. Add a file of `fault` lines to the folder ([format](../../testing/blackbox/record.py)), then `check`. |
| `check` | Checks a record. |
| `falsify` | Falsifies a record in 13 ways (10 for the caravan), such as a lost trade or a stale read, and expects the right check to fail each time. |

`run` and `drill` also time a flush of the nodes' disk ten times a second, and how long a core takes to get. They print the slowest
samples with a breach. That is evidence for the reader: no check sees it, and it excuses nothing.

Its clients play all 16 events, and provoke every rejection but `handler_failed`. They pipeline, share sockets, change nodes with calls in flight,
repeat answered calls at other nodes, use HTTP too, and half of them never send `ack`. Two subscribers read every room.
`testing/blackbox/scenarios/` has further scenarios for `emberfall play`.

With `--caravan`, `run` and `record` play [the caravan](../../testing/blackbox/caravan.py) instead, with TLS and tokens. Its riders keep changing
owner while follow-ups and subscribers go after them, four callers use the same ids, and a player keeps meeting its bound on retry records. For `record`,
start `target/release/test-app node` with `LOOM_TEST_APP=caravan` and `--player-records-mib=1`, and give `--keys`.

With `--mirrors`, two clients also [mirror](../../testing/blackbox/mirrors.py) every third room, and each update is held against the model at its stamp.
[`python3 -m testing.blackbox.declines`](../../testing/blackbox/declines.py) has a `record` and a `check` of its own. It keeps one region of an empty cluster overloaded
with 800 clients, who give up most of the calls that are declined. `check-here` runs neither.

## The runs after the storage was replaced

These were made on 1 January 2027, each once, by a model that had written none of the code. **No run lost an acknowledged event, applied one twice, applied
one that was given up, or gave a wrong answer.** No node crashed or failed to come back. One bystander of 593,175 waited, and one log outgrew its bound:
[both are open](#what-is-still-open).

| run | commit | what happened | events checked: Emberfall; caravan; overloaded | result |
| --- | --- | --- | --- | --- |
| F | abf84dd | 460 s, 21 faults. Power loss of one, two, three, five and all; of all 2 s after five had come back, and 1 s after two had been wiped; old disks, twice on two; kills; pauses of up to 12 s; partitions, one of them one-way | 458,473; 137,906; 301,503 | all checks kept. **A log grew to 2.2 GiB,** where 1.5 are documented |
| G | 673b197 | 265 s, 11 faults of most of those kinds, and a disk held to 2 MiB/s. Mirrors, and credit from followers, had been added | 269,940; 82,844; 125,069 | all kept |
| H | e0d0114 | 500 s, with F's faults and the slow disk | 499,232; 151,733; 291,846 | **1 bystander waited,** 0.54 s; the rest kept |

A first start of F was ended after four minutes and not checked, because its faults had not been scheduled. The change to follow-ups in 3defbfc came after H, and has had no such run.

Seven VMs of eight cores each ran a node of three clusters: Emberfall and the caravan with one to three lanes, and the overloaded one with one lane. An eighth VM had
the clients. Beside `record --rate 1000 --shared-world` ran 22,000 events/s of `background.toml`, whose replies were not checked; only its totals were, by the audits.
The nodes were release builds without link-time optimization. They had `--pending-mib` 1 or 2, so that checkpoints were frequent, and four of Emberfall's had `--resident-mib 16`.
In H, each machine was seen to write 13,000 to 16,000 segment files, and had about 300 to 400 left. Logs were cut at a torn write 440 times, and none was taken for damaged.
Old files of the log were recycled on only some nodes, for the reason given below.

A power loss drops unflushed writes, and most also cleared `$LOOM_WITNESS_DIR`. The machines lost power about 0.6 s apart. For three or more, their processes were first
stopped together, so that none flushed meanwhile. The longest wait was 4.4 s within the tolerance, and 16.8 s across the two outages in a row, which took 11 s.

Besides [the earlier promises](#the-promises) that `record` tests, and the caravan's, these were checked for the first time:

| promise | check | seen |
| --- | --- | --- |
| An event of which every copy was declined with `"taken":false` is never applied; one that is sent again is applied once | `what was given up is never applied` | kept: 439,587 were given up, half of them writes, and 244,177 came again and were served |
| A client that keeps its windows gets an outcome or `"taken":false` within 10 s, and every copy is answered within 5 s | `an outcome or a decline within 10 s`, `answers within 5 s` | kept: at most 8.1 s, counted from the machines' return beyond the tolerance, and 4.1 s |
| A mirror equals the view at its stamp, also after it has resumed at another node | `mirrors are exact` | kept in G and H: 152,835 updates |
| Its stamps never fall, and its first update and each `synced` reflect all that was answered before | `mirrors are fresh and go forward` | kept |
| A change reaches it within 1 s, or within 10 s while a node has failed | `mirrors are live` | kept: at most 6.0 s. It is counted anew when the client changes node |
| A restart from the saved manifest and the log's tail loses nothing, whenever the power goes; a failed node is repaired from segments | `replay`, `retries` and `outputs` | kept |
| The log takes up to 768 MiB for each lane | the folders' sizes, at the end | **broken** in F |

G's record was falsified once in each of four ways, and the right check failed each time: a grant that was applied though given up, and a wrong, a stale and a late update.
The runs do not reach what a mirror hides from a player, or how it ends; a connection's window; tasks; or unique names. Wrong clocks, full disks and packet loss were not tried again.

## An independent check at 23bac91

A model that had written none of the code made these runs on 1 January 2027, after the format of retry records had changed. Each was made once.

| run | result |
| --- | --- |
| 20,000 fresh seeds, from 83,517,000 into each [workload's range](../../docs/internals/testing.md#the-simulator): 8,000 of Emberfall and the grove, 2,500 with a bad clock, 1,500 of names and upgrades, and 2,000 of each other | **7083518913 [failed](#what-is-still-open);** the others passed |
| 500 more with `--backups`, and 2,000 with `--layouts` | all passed; 7,672 backups were restored and judged |
| the ten planted bugs, and the two scripts that disable a rule | all caught |
| A backup by 9d8fa1b of five secure nodes, after 10,640 calls of 3,006 clients that acknowledged never, late or at once. It was restored, and every call was sent again | Each got its first outcome and stamp, or `expired` if it had been acknowledged, and the state did not change. The same held after a move, a kill of all nodes, and another backup and restore |
| [an hour of `peak`](2027-01-02-performance.md#an-hour-beside-hostile-clients), beside two hostile clients | all kept, in 54 million events; no change of leader, and no honest call refused |
| `convoy`, on a crowded machine where the runner lagged throughout | **`waits` was broken,** by up to 24 s, and the other checks held; 1.3% of the slowest events' time was unattributed |
| `convoy`, on a quiet machine of eight cores | all kept; the longest wait was 141 ms, and 0.6% was unattributed |
| `failures`, on the crowded machine | overloaded from the start, and stopped before its check had ended |
| `failures`, on the quiet one | all kept, in 7.7 million events; but **15.9% of the slowest events' time was unattributed,** against a goal of 5 |

## The runs of 1 January 2027, after the bug fixes

**No run that was checked lost an acknowledged event, applied one twice, or gave a wrong answer.** Each was made once. Two promises about time
were [broken](#what-is-still-open): eight bystanders of 931,700 waited, and in a flood 45 calls waited just over 10 s.

| run | commit | what happened | events checked: Emberfall; caravan | result |
| --- | --- | --- | --- | --- |
| C | 2f355dc | 10 minutes, 17 faults. Power loss of one, two, three and all, once again a second into the recovery; two wiped; kills; pauses; partitions, one of them one-way | 634,876; 191,939 | **1 bystander waited,** 0.50 s; the rest kept |
| D | 92c836c | 11 minutes, 30 random faults, among them 7 power losses of all and 8 wipes of two | 668,933; 203,648 | **3 bystanders waited,** 0.55 to 0.58 s; the rest kept |
| E | d17a792 | 9 minutes, 27 random faults, mostly cuts and pauses of two, and one power loss of all | 581,709; 175,628 | **4 bystanders waited,** 0.7 to 3.1 s; the rest kept |
| `run`, long; the same with `--caravan` | 92c836c | One machine of eight cores | 292,888; 60,999 | all kept |
| `drill` | d17a792 | The same machine | | 14 of 16 kept. **`a_home_is_flooded` and `a_shard_is_flooded` [failed](#what-is-still-open),** though in no answer |
| `falsify` of a short caravan | 2f355dc | | | 10 of 10 caught |
| [an hour of `peak`](2027-01-02-performance.md#an-hour-beside-hostile-clients) | 4fdd5b4 | Eight machines, no faults, two hostile clients | none of 54 million | no change of leader and no honest call refused; **the check of its history did not finish** |

C, D and E had seven VMs of three cores, each with a one-core node of both applications, and an eighth VM of eight cores for the clients.
Those were `record --rate 1000 --shared-world`, `background.toml` and `record --caravan`. The longest wait was 5.3 s within the tolerance, and 8.7 s with
all machines off twice in 5 s. Logs were cut at a torn write 373 times, and none was taken for damaged. The caravans together checked these:

| promise | check | seen |
| --- | --- | --- |
| A follow-up is applied once, handled by its sender, or kept as a dead letter. It goes after a receiver that changed owner, in order. A dead letter that is retried twice at once is applied once | `follow-ups` | kept: 174,151 applied, 8,582 handled, 2,054 kept |
| A subscription ends after its context's last output, with `moved_to` if there is one, also for a client that resumes elsewhere | `ends of subscriptions` | kept: 25,731 ends by a change of owner, 1,547 by deletion |
| Ids and `ack` are scoped to subject and role | `ids are scoped to subject and role`, `retries` | kept: 35,743 events |
| A player is refused at its bound on retry records, through failovers and moves. Its retries are answered, and one `ack` frees it | `retry records are bounded` | kept: 311 times, always after 52 results of 20,000 bytes |

They do not reach a follow-up to one of two contexts with the same name, the end of a forwarding address, the bound on dead letters, or a subscriber
that loses its right. Wrong clocks, slow or full disks and packet loss were not tried again.

## The runs at 6e7c566

**No run lost an acknowledged event, applied one twice, or gave a wrong answer.** Each was made once. One promise about time was broken, by four events in B.

| run | what happened | events checked | result |
| --- | --- | --- | --- |
| A | Ten machines, 12 minutes. Power loss and reboot of one, two and all; partitions of two, of five against five, and one-way in each direction; a slow disk; a full disk; two clocks an hour off; two machines destroyed at once; then 15% of one machine's packets lost for 50 s | 668,267 | all kept. Longest wait 3.2 s within the tolerance; 7.5 s with all off for 5 s; 13.2 s with five cut from five for 12 s |
| B | Ten machines, 20 minutes, 60 random faults of one or two: power loss, reboot, wipe, pause, partitions, slow disks, packet loss | 1,319,717 | **4 bystanders waited,** 0.5 to 2.8 s; the rest kept. Longest wait 3.2 s |
| `run`, short; `falsify` | One machine | 17,673 | all kept; 13 of 13 caught |
| `run`, long | One machine | 293,188 | all kept. Longest wait 3.1 s within the tolerance; the slowest flush took 4 ms |
| `drill` | One machine | | all 16 kept |
| `long-cut.toml`, `no-spare.toml`, `flapping.toml` | One machine, judged by `emberfall play` | 150,133; 499,318; 740,592 | all kept |

Separate machines were one-core VMs with Linux 6.18 or 7.3, joined by tunnels. On them the checker sent 1,000 events/s
(`record --rate 1000 --shared-world`), beside 11,000 of `background.toml`, and moved a context every 2 s. In A it had only one core
itself, nearly full, which adds to the waits that it saw; in B it had eight. A *power loss* drops unflushed writes; a *reboot* also clears
`$LOOM_WITNESS_DIR`. "One machine" was 15 of 32 cores, with the simulator on the others and a quiet disk.

### The drills

| drill | what happens | seen |
| --- | --- | --- |
| `founding` | `init` with too few machines, for less tolerance, and again at a wiped node | |
| `founding_is_cut_short` | All five reboot, or two are wiped, from 2 ms into `init` until the first event's reply: 24 ways. Nodes are killed, so unflushed writes survive | |
| `three_disks_lost`, `a_zone_is_lost` | Three nodes return empty; the largest of three zones goes | |
| `all_reboot_and_one_stays_away` | The shard waits, names the machine, and goes on after `lost` | |
| `lost_right_after_restarts` | One or two nodes die 0 to 0.6 s into a restart, and the others reboot. `lost` is given once, at the first instant that it is taken. They return with their disks or without: 12 ways | |
| `an_old_declaration_is_not_held_against_a_node` | A node that was declared lost returns and fails again at once, four times. Each outage must wait for a new declaration | |
| `a_subscriber_is_cut_off` | Its node loses all others | |
| `tolerates_falls_in_time` | Every node is asked every 10 ms after a kill, a pause and a cut | too high for at most 0, 307 and 383 ms |
| `a_land_rush` | Six times, 40 regions are opened, placed apart and filled at once, while two nodes are killed or wiped, or the world's is paused | longest wait 2.0 s |
| `an_unread_page_rots` | A page that nobody reads is damaged on each of the five disks in turn | found within 6.3 s each time |
| `a_backup_meets_a_failure` | Three backups during play, each with a node killed 5 to 50 ms after the command starts, are restored into new clusters | each is the state at one stamp |
| `liars_jump_the_queue` | Clients whose `at` is five minutes old keep a shard full | liars and honest clients both waited 1.4 s at most; those at another home 0.12 s |
| `a_home_is_flooded` | About 2.5 s of audits and grants are kept open at one region for 30 s, and its leader is killed halfway | longest wait 6.4 s; at another home 0.17 s, at other shards 0.10 s |
| `a_shard_is_flooded` | The same, spread over four regions of one shard | longest wait 6.9 s; at other shards 0.10 s |
| `a_home_is_drowned` | The same with 8 s or more at one region. Only the others' waits are bounded | 0.49 s at most for the others; 23 s for clients that keep their connection, and **34 s, the whole flood, for some that don't** |

A flood's clients pipeline up to 32 calls. Some heed `after_ms`, some retry at once, some change node at each error, some send a new call
behind a refused one, some give an `at` five minutes off, some share one socket with the bystanders, and some use HTTP.

## The promises

"Kept" means in every run at 6e7c566 that tests it; [the later runs](#the-runs-of-1-january-2027-after-the-bug-fixes) are above. Names in `code` are the checker's checks and drills.

| promise | what would catch a breach | result |
| --- | --- | --- |
| **From [`protocol.md`](../../docs/protocol.md)** | | |
| A committed event survives the loss of any two machines with their disks, and power loss on any number | `replay`: later replies and the closing reads depend on it | kept |
| An old or empty disk catches up before it counts | `replay`, with two wiped, rewound, or rewound and rebooted | kept |
| Stamps are unique, and their order gives every reply; events are atomic; rejections change nothing | `replay`, on a model of [`emberfall.md`](../../emberfall/README.md) | kept |
| One order agrees with conflicts, `seq` and real time | `order` builds that order | kept |
| A retry gets the original outcome and stamp anywhere, and is never applied twice; `expired` only after `ack` or the window | `retries`, `replay` | kept |
| After a retryable error, later calls on that connection are refused until that one comes again, and no longer | the floods, which sent 240 calls behind a refusal; `outcomes` | kept |
| Every call ends in `ok` or `rejected`, with the stated error codes and HTTP statuses | `outcomes`, `interface` | kept |
| A wrong clock only gets calls refused | all, with one node an hour ahead and one an hour behind; `liars_jump_the_queue`; the floods | kept, for a node's and a client's |
| A running node answers within 5 s | `answers within 5 s`, on sockets whose pings were answered; the floods, which also fail if a live node drops or ignores a socket | kept; longest in A and B 4.1 s |
| No wait passes 10 s | `waits under 10 s`; beyond the tolerance, counted from the machines' return | kept. It ends at 3 s of open work, and so [in saturated clusters](../../docs/known-issues.md) |
| A failure stays local; a drain or a restart goes unnoticed | `a failure stays local`: every wait over 0.5 s needs one of the protocol's excuses | **broken** in B, by [4 events](#what-is-still-open) of 1,130,224; kept in A and `run` |
| A move pauses its context under 300 ms at p99, and no other | `moves`, as reported and as clients felt it | kept, with p99 at most 96 ms. Not so [under heavy load](../../docs/known-issues.md) |
| Outputs are committed, without holes, alike for all, in order; resuming within 10 s gives no `gap` | `outputs` | kept |
| A subscriber that keeps reading gets no `gap` | `outputs`, `a_subscriber_is_cut_off`, `long-cut.toml` | kept |
| Bad frames, names and amounts, and calls over 1 MiB, are refused; unknown fields are ignored | `interface` | kept |
| `tolerates` is true, and returns to 2 by itself | `tolerates`: from 2 s after a failure, no replica on that node is counted | kept |
| `init` needs five machines unless told otherwise, and works once, on a wiped node too; failures during it lose nothing | `founding`, `founding_is_cut_short` | kept |
| No two replicas share a machine, nor three a zone; a zone may be lost | `a_zone_is_lost` | kept |
| If three replicas reboot at once, the shard waits for all five or for an operator | `all_reboot_and_one_stays_away` | kept |
| **From [`guarantees.md`](../../docs/guarantees.md), [`replication.md`](../../docs/internals/replication.md), [`cluster.md`](../../docs/internals/cluster.md) and [`operations.md`](../../docs/operations.md)** | | |
| With three disks gone a shard is `unavailable`, and never restarts empty | `three_disks_lost` | kept |
| `status` names the machines awaited; `lost` is refused for a live node | `all_reboot_and_one_stays_away` | kept |
| One `lost` is enough, also amid restarts; a node that returns joins like any other, and the declaration ends | `lost_right_after_restarts`, `an_old_declaration_is_not_held_against_a_node` | kept |
| No deadlock, starvation or visible abort | `outcomes`, `waits under 10 s`; `no-spare.toml`, `flapping.toml` | kept within the bound on open work; [not beyond it](#what-is-still-open) |
| A slow or full disk costs only time, and the node recovers by itself | all, in A and B | kept |
| Lost replicas are replaced without an operator; a new node joins by itself | `tolerates`; `interface` in `run` | kept |
| `tolerates` is too high for at most 400 ms and gossip's time after a silent failure, and gossip's after a kill | `tolerates_falls_in_time`, which allows gossip 100 ms | kept |
| The scrub finds damage to a page that is never used, and the replica is made again | `an_unread_page_rots` | kept |
| A full home or shard turns calls away, and changes no answer, through a failover too | the floods, with `replay`, `order`, `retries` and `outcomes` | kept |
| Other homes and shards are not turned away, and are hardly delayed | the floods: none is `overloaded`, but at a node that has taken the flood over; their waits are reported | kept |
| Coming sooner gains nothing, and nor does a false `at` | the floods: such clients are not served twice as often as heedful ones | kept |
| No pause is longer than 5 s | the floods | kept; the longest was only 1.0 s |
| A flood deposes no leader | the floods, by `/v1/failovers` | kept |
| A wait is at most three times the work that was open before it | nothing; the floods report it | **missed** in `a_home_is_drowned`: 34 s, with about 10 s open |
| Placing contexts as they are created changes no answer, through failures too | `a_land_rush` | kept |
| A backup holds exactly the events before one stamp, and their retry records | `a_backup_meets_a_failure` | kept |
| A lost packet is repeated after 20 ms, so snapshot reads get through a lossy link | `waits under 10 s`, in A and B | kept; longest wait in A 2.1 s |

## What is still open

- **At e0d0114, a handover to a node that had just lost power stopped a healthy shard for half a second.** In H a grant waited 0.54 s, and other calls there a little less.
  The leader began the handover about 40 ms after the power went. With a short tail, `transfer_leadership` stops proposals before the transferee has answered, and waits for
  a whole election timeout. That is from the log and the code; it has not been reproduced.
- **At abf84dd, and unchanged at e0d0114, a node that restarts often never purges its log.** A purge is asked for after each 256 MiB a lane, and that count begins at zero with every
  process. In F a node of two lanes was restarted seven times, and ended with 2.2 GiB of log, its first file included, beside 93 MiB of pages.
  A node now asks for a purge at its first write. No run has checked that yet.
- **At 23bac91, seed 7083518913 left a replica unrepaired 30 s after all had healed.** No answer was wrong. Its snapshot needed over 15 s at that seed's 50 KiB/s,
  and was begun again twice: when the lead went back to the preferred node, and when the leader trimmed its log past the snapshot's base. The log then
  had 523 KB, and the 117 KB that had been sent earned it only 468.
- **At d17a792, 45 calls of `a_home_is_flooded` waited 10.0 to 10.4 s,** in the flood's first wave, with about 2.7 s of work open. Its audits have become dearer.
  In three more runs of each build, made alternately to compare them, 9d8fa1b served 1,044 to 1,177 calls a second and d17a792 served 625 to 713. All six
  kept the bound, with longest waits of 5.7 to 8.7 s and of 6.8 to 9.4 s. In a profile, `enter_local_call` and `leave_local_call`, which are new, took a
  fifth of the leader's time. Since [calls were made cheaper](../decisions/same-answers-in-every-placement.md#what-counting-sequences-cost), one run has served 1,059 a second, with a longest wait of 7.9 s.
- **`a_shard_is_flooded` turned nobody away,** which it must in order to pass, in one run each of three builds. It sizes its flood by a short timing, and got only 2.2 s of work
  at d17a792. The two later runs timed a call at 2.8 and 2.0 ms, but their median calls waited only 1.4 and 1.75 s, and backpressure begins at 1.8 s. Its other checks held.
  A later build's run [did reach overload](../bugs/flood-drill-counted-unread-time.md#runs). On a busy machine, that build let one call of `a_home_is_flooded` wait for 10.5 s.
- **Eight bystanders waited in C, D and E.** None of the causes is proven, so all eight count.
  - In C an audit of the world took 502 ms, 3 s after two wiped nodes had restarted, while a room was being moved.
  - In D three calls waited when the root's node was cut off, and were answered when its shard had failed over. Their rooms' own node
    served those rooms meanwhile. That fits a stale route through the silent shard, which should cost only 100 to 200 ms.
  - In E, while two nodes were paused, the link between two healthy ones carried nothing in one direction. It takes 3 s to declare a link dead, and
    meanwhile the receiver lost a lead and refused calls. It had nothing unread when it closed the link, which points at TCP or the VM's tunnel.
- **Four bystanders waited in B.** None of the causes is established, so all four count.
  - Two took 1.0 and 1.3 s at a node that had no fault, 4 s after another had rebooted. For about 2 s it heard no peers, lost a lead and was
    marked down, while it still answered clients. That may be Loom or the VM's tunnels.
  - An audit of the world took 2.8 s while one disk was slow. That machine's log shows it running contexts of the background load, which the audit
    needs, but whose places the checker does not record. So this one probably had an excuse.
  - A trade took 0.52 s, 3 s after a machine that it did not need had lost power. Another 25 events took over 0.3 s then.
- **In a deep flood, a client that did not keep its connection was starved.** In `a_home_is_drowned`, all eight HTTP callers had a call wait 29 to
  34 s, refused 13 times or more, until the flood was over or nearly so. Clients that change node at each error waited as long. The bound of 10 s does not apply
  there, so no check fails. That has since been [fixed](../bugs/known-2-a-flood-starves-http.md), but the drill has not been repeated.
- **Two stalls at 25d3ce7 were never explained.** In one long `run` beside a benchmark, the whole cluster stood still twice for 2 s with no node down, and 70
  bystanders waited. That fits a stall of the shared disk, which nothing measured then. It has not come back, and `run` now measures the disk.
- **Larger and fuller clusters break the promises about time,** as judged by `emberfall play`. See [`performance.md`](2027-01-02-performance.md) and
  [`limits.md`](../../docs/known-issues.md).
- **Starved of CPU, Loom misses its times by far,** but gave no wrong answer. At load averages of 75 to 160 on 32 cores there were waits of
  up to 45 s, move pauses of 1 s, and bystanders that waited (2a109e5, 6d81f43). `.ci/run` has the short `run`, and can fail so.

## Earlier failures

None lost an acknowledged event or applied one twice.

| commit | run | what broke | since |
| --- | --- | --- | --- |
| 2a109e5 | `long-cut.toml` | A cut-off node answered its subscribers' pings, and later gave them a `gap` | It disconnects them (bb61f67) |
| 2a109e5, 7a80d3d | B, and a shorter A | 92 and 2 bystanders waited; 90 of them while three machines without a fault froze in turn | Cause unknown; it may have been the VMs' host |
| 7a80d3d, ded1f94 | the lossy link | 2 and 48 waits of 10 to 13.9 s, behind snapshot reads; moves of over 400 ms | A lost packet is repeated after 20 ms |
| d489691 | `liars_jump_the_queue` | A false `at` made others wait 11.5 s, and at 25d3ce7 still 7.3 s | Calls age by their gateway's clock (a690b6a) |
| 25d3ce7 | `run`, long | The two stalls above. A second run, made to find the cause, had none | |
| 967baa7 | `a_home_is_flooded` | **9 of 98 clients were never answered again.** A late error for a duplicate blocked all later calls, though the first call had been answered. `replay` failed too, which fits grants that were applied and never answered | Such an error leaves no gap (00c36af) |
| 00c36af | `a_home_is_drowned` | 86 answers took 5.00 to 5.02 s. In four of five floods the leader was deposed a second after the first burst | Turns are bounded by time (f482760) |
| 00c36af | `a_home_is_flooded` | Broken in two runs of three. With 3 to 4 s of work open, clients that changed node waited up to 26 s, and others 10.6 s; once a live node's socket was lost | Longer queues, and a new connection's first calls count as having waited (f482760). **The promise was also narrowed,** from 5 s of open work to 3 |

The checker was wrong too. At 2a109e5 it blamed the cluster for the second that a client spends dialling a silent node; it now records
those dials. Three early runs of the floods, while they were being written, say nothing about Loom: in one the nodes were starved of CPU, in one the
calls were so cheap that the checker itself fell behind, and one was too small to be turned away. `emberfall play --secure` once counted a node
as cut off that it could not cut; that is now refused.

## Changes to checks

Each was read by a model that did not write it. The outside checks at 25d3ce7 and 6e7c566 read no Rust, so they do not vouch for later
changes to `emberfall-check` (1c8d4e9, 8616d3a) or to `emberfall play`. They added drills, and changed none of the checker's checks or limits.

| commit | change | as strict as before? |
| --- | --- | --- |
| 999519b, 25bb3c8 | `emberfall-check` skips fast events when it judges bystanders | Yes. What it skips can't raise a limit, excuse a wait or be late. |
| 3fd9b02 | The simulator counts a node as caught up only when every shard that was ever served has a leader | Yes. It had lost a third disk, which is beyond the promise. No check changed. |
| 922003e | Two scripts keep two shards' leaders off one lane | Yes in their assertions. Leaders that share a lane are left to the seeds. |
| d8c1b38 | Two scripts that passed without their rules were rewritten | Stricter. |
| 09e9c3f | The nemesis's runs are shorter, denser and aimed | For safety, yes: about as many faults a run. But only gentle runs judge `waits`, and they fell from one seed in five to one in eight. They are one in five again. |
| 09083d9 | CI left out `falsify`, `tolerates` and the checker's checks of time, after two runs had failed | **No.** 167a8f5 restored them all. |

## Promises that the checker does not test

These rest on the repository's own tests, which were written with the code. The list was made from the tests' names and
[`simulator.md`](../../docs/internals/testing.md). *Scripts* are in `testing/sim/tests/scripts`, and the system tests
(`upheaval`, `node`, `conformance`, `client` and `lost_disks`) in `testing/system/tests`. Scenarios are judged by `emberfall play`.

| promise | what would catch a breach |
| --- | --- |
| **From the README, [`guide.md`](../../docs/guide.md) and [`guarantees.md`](../../docs/guarantees.md)** | |
| Three disks hold an event at the instant of its reply; a term has one leader | the simulator's `flushes` and `succession`; from outside it is only inferred |
| A panic, a passed limit or an inner error undoes its effects on every shard | the simulator's grove; `node::handlers` |
| A busy owner delays nobody; an event that waits for a silent shard lets go of its locks | scripts `spanning`, `waits`; `convoy.toml`, `paused-room.toml` |
| Timers fire once, never early, and go with their context | `upheaval::timers`; the simulator's `follow_ups` and `timers` |
| A slow read or one wrong clock costs only time; timers and follow-ups wait out an old build | `node::mishaps`; scripts `clocks`, `postponing` |
| A follow-up that goes after a context reaches no other of its name; dead letters can be discarded, and are backed up | the simulator's caravan; scripts `follow_ups`; the command's `dead_letters` |
| A context is found by name; an old path says `moved_to` | `upheaval::finding`; `conformance` |
| State outlives its code; an upgrade runs once; additions roll out with no failed event | `upheaval::upgrades`; `crates/runtime/tests` |
| A handler that never returns stops one node, once | `node::handlers` |
| An id older than the window is never applied again | scripts `retries`; `conformance` |
| A path over 700 bytes reaches no shard | the gateway's unit tests; `node::interface` |
| Overload keeps its goodput, in bounded memory, and passes | `overload.toml`, `region-flood.toml`, by reading the report |
| A move's pause does not grow with its size | `big-room-move.toml` |
| The demo keeps its gold through a kill, and leaves nothing running | `emberfall/binary/tests/play.rs` |
| **From [`protocol.md`](../../docs/protocol.md) and [`operations.md`](../../docs/operations.md)** | |
| Tokens, roles, TLS and renewed certificates; no secret is logged | `node::security`; `crates/keys/tests` |
| Limits on connections; a subscriber that stops reading slows nobody | `node::hogs` |
| `via` names the host; `ack` | `conformance` |
| The binary encoding carries the same messages | `emberfall play`; `testing/fuzz` |
| The client libraries keep order, retry and resume | `crates/client/tests`, `testing/system/tests/client.rs`, `npm test`, and [`testing/clients`](../../testing/clients/README.md) for all four |
| A backup holds timers and follow-ups; a damaged file restores nothing | the simulator's `--backups`; scripts `backups`; the command's unit tests |
| Nodes two versions apart refuse each other | `node::bad_input` |
| The board shows data, and every alert can fire | `node::monitoring`, against a real Prometheus |
| **From [`replication.md`](../../docs/internals/replication.md), [`cluster.md`](../../docs/internals/cluster.md) and [`operator-api.md`](../../docs/operator-api.md)** | |
| Damage to the log and torn writes are never silent, and the replica is made again | `crates/storage/tests`; `node::damage`; the simulator's disk faults |
| Snapshots end; members change safely; removed replicas go | `crates/replica/tests`; the simulator's `replicas` |
| `salvage` goes on from the best replica | `lost_disks` |
| No disk that comes back, from another machine or from before a salvage, undoes a confirmed event | `crates/replica/tests`: `lineages`, `random` |
| A hot node hands contexts to others, in time for a surge, and takes them back; moves come to an end | `festival.toml`, `steady.toml`, by reading the report |
| Pins hold; newcomers adopt orphans; `tree` and `top` show the load | scripts `operations` |
| Hundreds of nodes need no master | `many-nodes.toml` |

## Untested

- A rolling upgrade between two versions of Loom's own formats: there has been only one.
- That each alert fires when it should, and the three rounds of restarts that replace a leaked authority.
- Disks that lie about flushing, and most clocks wrong in the same direction.
- From outside: overload from cheap calls; pauses near the limit of a minute; and the bound of 10 s between 2.5 s
  of open work and the 3 s that are promised.
- From outside: that `lost` is forgotten when all nodes stop, or upheld against a dead process's late packets; that survivors of a large outage
  find each other; that the scrub waits for a spare replica; and a real power loss during `init`, last tried at 25d3ce7.
- A lossy link on Linux before 6.15, with or without `rto_min`; `tolerates` after a refused write, or beyond five nodes to
  better than 2 s; a scrub of more than a few hundred KiB, or after its hour of rest.
- From outside: the exact limits on kept outputs, and the documents' finer times, such as a
  failover in tens of milliseconds.
- Waits of bystanders under 0.5 s, and of other contexts under 0.3 s during a move: they are not breaches here.
- By the checker: more than ten machines, more than 23,000 events/s during faults, and the figures for speed.
  [`performance.md`](2027-01-02-performance.md) has larger runs, and the promises about time that they broke.
