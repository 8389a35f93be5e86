# grow-1: reads stall on tiny disks that have just been relieved

Open. `growth::tiny_disks_that_were_relieved_answer_a_read_of_every_context` is expected to fail for it.

The script's own assertions hold: rooms move for `disk`, stay spread, and no disk is above 65%. The final audit then inspects
6,000 players on disks of about 400 KB, and some inspections are not answered within 25 s. One replica of their shard is
reachable, unhealthy and 21 entries behind.

A trace shows why. The five old disks fill again during the audit, and from then on each of those inspections is answered `unavailable`, "the disks are too full for this event".
No checkpoint is stuck. So it is probably the known issue that full disks refuse reads while retry records use up their reserve.

The script first had 24 rooms of 250 players. None of those moved: a room was 45 KB, and more than the largest entry that the
receivers' disks admitted. That is listed as a known issue of its own, and the script now has 150 rooms of 40.
