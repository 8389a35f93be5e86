# narrow-35: after a restore, a mirror started below a stamp that its client had seen

2027-01-09 · outputs and mirrors · current

## How it showed
A model that compared the manual with the promises found it by reading. The protocol had gained an exception for restores.

## Cause
A restored world counted on from its backup's stamp, so it gave out the stamps of the undone events again.

## Fix
An import raises its shard's clock to the Unix time in units of 2^-14 ms. A new cluster counts from zero and a restored one from such a reading, both far more slowly on average.
So a restore starts above every earlier cluster, unless the machines' clocks are wrong by most of the time between two restores.

Three others were considered. To raise the clock to a mirror's `from` would let a player use up the range. To add a constant to the backup's stamp fails when the same backup is restored twice.
To add the time since the backup fails when a later backup is restored after an earlier one.

## Test
`a_mirror_of_a_restored_world_starts_above_the_stamps_of_the_worlds_before_it`.

## Cost
After any restore a clock takes 8 bytes where it is stored or sent as a variable-length number, in place of 3 to 5.
