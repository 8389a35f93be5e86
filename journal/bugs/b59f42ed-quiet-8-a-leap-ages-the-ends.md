# quiet-8: a path forgot its ends when its shard's clock leapt

2027-01-10 · outputs · current

## How it showed
A model restored a room on a shard with a retry window of 2 s. A subscriber of another room, which had been away for 7 s, then got a `gap` and an end without `moved_to`.

## Cause
`Incarnations::sweep` took the difference of two readings of the shard's clock for an age.

## Fix
The clock only orders. A leader notes readings of it by its monotonic clock, and an end may go once it precedes a reading that is two minutes old, or what is too old for outputs. No other place takes a duration from that clock.

## Cost
After a move, or while no leader lasts two minutes, ends are kept as long as outputs are, which is up to twice as long as before.

## Test
The check `end_is_forgotten_when_the_shards_clock_leaps`. The script `an_end_is_forgotten_in_time_…` holds the other side, and failed a first version that went by the age of outputs alone.
