# narrow-35: after a restore, a mirror started below a stamp that its client had seen

2027-01-09 · outputs and mirrors · current

## How it showed
A model that compared the manual with the promises found it by reading. The protocol had gained an exception for restores.

## Cause
A restored world counted on from its backup's stamp, so it gave out the stamps of the undone events again.

## Fix
An import raises its shard's clock to the Unix time in units of 2^-20 ms. A new cluster counts from zero and a restored one from such a reading. Both count nanoseconds, which is 4.6% slower.
So a restore starts above every earlier cluster. A second restore does not if its machine's clock is behind the first one's by more than the outage and 4.6% of the time between them.

The first version used 2^-14 ms, in the wrong belief that a clock counts only stamps. A model that read the change found that a restored world outran it (slice-1). The test had let no time pass.

Three others were considered. To raise the clock to a mirror's `from` would let a player use up the range. To add a constant to the backup's stamp fails when the same backup is restored twice.
To add the time since the backup fails when a later backup is restored after an earlier one.

## Test
`a_mirror_of_a_restored_world_starts_above_the_stamps_of_the_worlds_before_it`, and the check `slice_stamps_fall_at_second_restore`, which failed with the first version.

## Cost
After any restore a clock takes 8 bytes where it is stored or sent as a variable-length number, in place of 3 to 5.
