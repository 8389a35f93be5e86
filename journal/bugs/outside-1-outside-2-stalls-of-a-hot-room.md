# A hot room stalled when its lead was handed back, and once without a fault (outside-1, outside-2)

2027-01-02 · replication · current

[Outside-1 is fixed](#the-cause-of-outside-1) for planned handovers, [a like stall had another cause](#the-outside-check-of-52a101c), and outside-2 is open. The sections before its cause were written while both were open. Each was first seen at f884216, with every node a process of its own under the black-box judge. No event was lost, doubled or misordered, and no node crashed.

## How it showed

**outside-1 (P40).** In the run `failures`, n1 and n2 were wiped at 54.3 s and came back empty at 59.3 s. In seconds 60 and 61 the p99 of all events was 502 and 334 ms, and the slowest
bystander took 745 ms. Only the kinds of event that the hot room takes, at 20,000 a second, were hit: `walk`, `trade`, `say`, `inspect` and `look` had a p99 of 285 ms in those 10 s,
and `travel` and `grant` of 4 to 6 ms. No move was made from 57 to 63 s.

**outside-2 (P24).** In `convoy`, with no fault, the rooms' worst p99 was 252 ms, against a limit of 100. In seconds 31 and 33 the p99 was 186 and 348 ms, and the longest wait 528 ms.
In every other second it was under 25 ms. The hot room and the events that leave it were hit, and the region's own `grant`s were not (p99 5 ms).

Both runs had held before on the same code, `convoy` with a p99 of at most 12 ms. The judge kept up, and the nodes' files were in memory. But the rest of the machine was very busy,
and nothing kept other processes off the nodes' cores. The nodes' logs were not kept.

## Cause

Not established. Both look like a stall of the hot room's lane or quorum, and not like a convoy behind its region. They may be one bug, or another process on that node's core.
At the time of outside-1, the room's leader rebuilds two replicas at once, leads are handed back, and the first checkpoints by age fall due. It may also be one of the unexplained waits of known-6.

## Fix

None was tried. First repeat both on a quiet machine, keep the logs, and follow each wait with `loom why`.

## Test

There is none, since no way to provoke either is known. `emberfall play scenarios/convoy.toml` and `scenarios/failures.toml` are the nearest scenarios. On a busy machine a stall in them proves nothing.

## Cost

None.

## A search in the simulator

At c191fe7, before [raft-10's fix](raft-10-promises-4-promises-7-handovers-that-stop-a-shard.md), a busy shard also stalled for 0.5 to 1 s just after its killed leader had been restarted, in two runs of two.
With that fix the simulator does not show it. In 40 runs with 200 events of 2 KB a second, the leader was away for 3 or 8 s. After its return the lead changed once at most, and the longest wait was 105 ms,
or 285 ms if the returned node's flushes took 5 to 40 ms. A follower whose page store keeps it from applying entries, and that would therefore refuse `timeout-now`, always lagged too far to be handed the lead.

The simulator charges nothing for computing. So what is left to suspect is the cost of catching the returned node up, which is not paced for a preferred leader, and of the new leader's cold pages. Neither was measured.

## Seen again at 82a6175

Raft-10's fix did not end outside-1. In `failures`, the hot room's leader was killed at 12.2 s and restarted at 20.2 s, and events of second 22 took up to 922 ms. Its leader was wiped at 54.2 s and came back at 59.2 s,
and events of second 60 took up to 803 ms. The failover at the kill itself took as long, 803 ms in second 12, although the election after a kill takes only milliseconds. The returns after a pause and after a cut,
whose nodes had kept their memory, cost under 40 ms. So the time seems to go to a new leader that loads a room of 2,000 players under 20,000 events a second, and nothing has a preferred leader load pages before it is handed the lead.
That is inferred from the timing, since the nodes' logs were not kept. `convoy` held, with a worst p99 of 10 ms.

## The cause of outside-1

**A new leader's lane replays the tail of the log, and the lead was handed back however long that tail was.** A transferee gets ready by sorting the tail by page, away from the lane. But a page is built only when an
event first needs it, on the lane, by applying every write that the tail has of it. A hot room's events need nearly all of the shard's pages at once, so the lane replays nearly the whole tail before it catches up.

The evidence comes from `failures`, cut short, at 82a6175 on quiet cores, with the nodes' files in memory and their logs kept.

- The slow-call attribution gives 67% of the slowest events' time at a change of leader to `events` at the new leader. `election` and `replication` have 2 to 3% each over the run, and `blocked` and `flush` are not among the largest twelve.
- A profile of the 600 ms after a new leader began to serve a tail of 39 MB shows its lane busy throughout. The largest items are `Cells::apply_by_key` with its sort, `Cells::find`, `Cells::apply_checked`, `series::join` for the
  retry records, and copying. Reading and sorting the tail had taken 100 ms of a side job before that.
- The stall begins when the new leader logs `serving`, and not while it catches up, when no event took over 25 ms. It grows with the `tail_bytes` of that line:

| change of leader | tail | slowest event |
| --- | --- | --- |
| handed back after 8 s | 5 MB | 37 ms |
| handed back after 8 s, two runs | 15 and 16 MB | 46 and 68 ms |
| failover after a kill, six runs | 33 to 43 MB | 202 to 684 ms |
| handed back after 2 s, three runs | 57, 59 and 57 MB | 671, 236 and 235 ms |

The room writes about 4.5 MB a second, a checkpoint is due after up to 64 MB, and a new leader counts only half of the tail that it inherits. So the tail at a handover is a matter of chance, and can pass 70 MB.
In the three shortened runs with the scenario's own 8 s, a checkpoint happened to come shortly before the handover. That the runs which broke P40 had a long tail is inferred, since their logs were not kept.

The returns after the pause and the cut say nothing about warm memory. In the run that was logged, the paused node led a quiet shard, and the node that was cut was on probation, and did not get the lead back.

Outside-2 had no change of leader, so this does not explain it.

## The fix of outside-1

- A handover that the placer asks for is now *planned*. If more than a sixteenth of the longest period has been written since the last checkpoint began, which is 4 MB, the leader makes a checkpoint first.
  It also lets a running one end. The transfer begins when the checkpoint is saved, or after 2 s.
- A transferee does not read its tail while it has a manifest to save, since it would begin at the older one. It waits at most 0.5 s for that, and not at all once it is ready.
- A node that is stopping does not wait, nor does a leader that hands over because of its disk. Either overtakes a planned transfer.

| the hot room's leader is killed for 2 s, three runs each | tail at the handover | slowest event in the two seconds around it |
| --- | --- | --- |
| before | 57, 59 and 57 MB | 671, 236 and 235 ms |
| after | 3, 3 and 2 MB | 33, 105 and 25 ms |

The whole of `failures` was then run once, and held: the slowest bystander took 113 ms. The hot room went back with a tail of 2 MB. The judge had only two cores, and sent events 39 ms late at p99.
In that run the wiped nodes were not the hot room's preferred leader, so its return after a wipe was not seen again.

**Tests.** `a_lead_that_goes_back_comes_with_a_short_tail`, in the simulator's `handovers.rs`, finds 799 entries to replay without the first point. `a_transferee_that_saves_the_checkpoint_late_still_gets_a_short_tail`
fails without the second. Two more tests beside it check the limit of 2 s, and that an urgent transfer does not wait.

**Cost.** A busy shard makes one more checkpoint, and its lead goes back later: by up to 0.35 s in these runs, and by 2.5 s at most. The same holds for a drain. Of that time, 0.5 s are the transferee's, and a leader that is stopping may have to wait for those too. No format or message has changed.

**What remains.** A leader that has failed or is stopping makes no checkpoint, so its successor still replays the tail. That took up to 716 ms here. Nor is the tail short if the checkpoint takes over 2 s, or the transferee over 0.5 s more to save it.
To end those stalls too, the side job that sorts the tail could also fold each page's runs, so that the lane reads pages and not their history.
The stall after a leader is stopped has [two tests that are expected to fail](../runs/2027-01-02-open-bugs-that-had-no-test.md#those-that-were-seen-in-long-or-large-runs).

## The review of the fix

A model that had not written it tried to break it. The fix is kept. Its second point had two flaws, which are mended, and each has a test in the replica's `elections.rs` that fails with the fix as it first was, and passes with the older promotion.

- A transferee that was ready threw its tail away whenever it applied a manifest. If the lead came just then, the shard stood still while it read the same tail again, for 1 s in
  `a_transferee_that_is_ready_stays_so_when_a_checkpoint_ends`.
- A transferee whose page store is slower than the checkpoints always has a manifest to save, and so never got ready. The transfer took 2.2 s in
  `a_transferee_that_always_has_a_manifest_to_save_gets_ready_all_the_same`, and a node that is stopping allows only 2 s.

A plan whose target dies or is removed stops no write, which a third test checks. The rest was checked by reading. Asking again does not move a plan's deadline, and a plan ends with its term.
The checkpoint is due at once only when it can begin, so no lane spins. No earlier test was changed.
A plan outlives a change of the placer's mind by up to 2 s, as a transfer that has begun always did, and the cost is one needless handover. The runs on real processes were not repeated after the mending.

## The outside check of 52a101c

A model that had written none of the code then made [each run](../runs/2027-01-02-promises.md#the-latest-run) once, with the mended fix.

**`failures` held.** Of 4,564,638 events the slowest bystander took 108 ms, against 922 ms at 82a6175 and a limit of 500. After the hot room's wiped leader had come back, no event took over 60 ms, against 803 ms.
The return after the kill still shows: events of seconds 21 and 22 took up to 348 and 254 ms. The judge did not count those as bystanders. The failover at the kill took 361 ms.

**`festival-kill` broke P40,** though it had held at 82a6175. The region's leader was killed at 27.2 s and restarted at 30.2 s, at 115,000 events a second. From second 31 to second 35 the p99 of all events was 0.6 to 2.4 s,
while their median stayed under 4 ms. The slowest bystander took 1,942 ms, and the slowest event 3,831 ms. No event was given up, and every answer was right. The stall ended when the festival's load began to fall, at 35 s,
which is also when the balancer made its first moves since second 5.

Its cause was not established then, since the nodes' logs were not kept. It began when the lead would go back, like the stall of 1,114 ms in the same run at c191fe7. So it may be a handover that this fix does not cover, or one that it makes worse.
But it lasted much longer than any replay that was measured, as if one lane were full, which would be promises-8. The machine seems to have been slower than at 82a6175: the nodes took 21% more CPU for each event, and the unchanged judge 25% more.
It has since been repeated with the logs kept: the tail was short, and [the lane was full](promises-2-promises-8-a-full-lane-in-a-warm-cluster.md).

## A third opinion on the transferee's wait
Keep 54d3b5e5. This is by reading only. The wait is counted from the start of the canvass, which lasts for as long as the replica is the transferee of a known leader, so new manifests don't lengthen it.
A transferee that leads, is a candidate, or has lost its leader while it gets ready does not wait. The change decides only when a tail is read, and not what is in it.
