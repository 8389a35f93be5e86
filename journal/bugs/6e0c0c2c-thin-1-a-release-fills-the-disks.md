# thin-1: a release of held outputs fills the disks, and its shard hangs

2027-01-09 · disks · current

## How it showed
A model that tested the fix of stress-1 on real nodes found it. A room emitted 128 MiB, on disks of 128 MiB, while an event of its owner held them back. When that event had ended, pages took 121 MiB and the shard served not even reads. A restart did not help, and a larger `--disk-mib` did. It does not show in every run.

The shard hung before that fix too, with a log of twice the budget. A restart then brought reads back.

## Cause
This is from reading the code. A release writes each output a second time. It goes on while the log has any room, so it takes the reserve that thinning needs to free the first copies. The rest stays as a backlog, which keeps out all calls and the sweep.

## Fix
None has been tried. A release might pause while half of the reserve is still free. But a backlog must then let reads and deletions in, or a disk that is full for another reason would hang the shard as well.

## Test
`thin_release_on_full_disks`, which is expected to fail. Its control holds 20 MiB, and passes.
