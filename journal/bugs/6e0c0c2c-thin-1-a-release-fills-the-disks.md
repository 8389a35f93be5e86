# thin-1: a release of held outputs fills the disks, and its shard hangs

2027-01-09 · disks · current

## How it showed
A model that tested the fix of stress-1 on real nodes found it. A room emitted 128 MiB, on disks of 128 MiB, while an event of its owner held them back. When that event had ended, pages took 121 MiB and the shard served not even reads. A restart did not help, and a larger `--disk-mib` did. It does not show in every run.

The shard hung before that fix too, with a log of twice the budget. A restart then brought reads back.

## Cause
This is from reading the code. A release writes each output a second time. It goes on while the log has any room, so it takes the reserve that thinning needs to free the first copies. The rest stays as a backlog, which keeps out all calls and the sweep.

## Fix
A leader counts the outputs that it holds back. Once they take a quarter of its lane's disk, or half of its memory for pages, an event that would add to them waits for the open intents that emit there, as for any lock. So their release has room.

A release that paused while half of the reserve was free would have needed a backlog that lets reads and deletions in, and would have left memory without a bound.

## Test
`events_wait_once_held_outputs_have_taken_their_part_of_the_disk`. In `thin_release_on_full_disks`, the room held 32 MiB, and the shard served at once.

## Cost
At the bound, those events wait for as long as the long one lasts. A new leader counts from nothing, so a failover can double what is held.
