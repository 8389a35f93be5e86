# quorum-5: a right volume was taken for an old one

2027-01-09 · replication · current

## How it showed
A model found it on real nodes. Machines booted once with old volumes. Five intact disks then elected no leader.

## Cause
After a reboot the rollback guard is empty, and the first disk to start wrote its mark there, though it had promised nothing.

## Fix
No disk takes the guard over until it votes or gets a rejoin grant. See [the design](../decisions/one-history.md).

## Test
`machines_that_boot_once_with_old_volumes_do_not_take_their_right_ones_for_old` in `crates/replica/tests/group/former_members.rs`, which failed first, and the checks `quorum_right_disk*`. `a_directory_from_before_a_reboot_is_not_taken_for_a_later_one` had demanded the bug. It now demands *unverified* before the other disk has rejoined, and *stale* after.

## Cost
A disk that is swapped between a reboot and the next vote or grant is unverified, like one that is swapped during the reboot.
