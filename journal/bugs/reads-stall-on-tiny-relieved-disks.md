# Reads stall on tiny disks that have just been relieved

Open. `growth::new_machines_relieve_disks_that_one_region_has_filled_and_it_stays_spread`, seed 1, is ignored for it.

The script's own assertions hold: rooms move for `disk`, stay spread, and no disk is above 65%. The final audit then inspects
6,000 players on disks of about 400 KB, and some inspections are not answered within 25 s. One replica of their shard is
reachable, unhealthy and 21 entries behind.
