# live-8: a `clear` had its whole context rendered again

2027-01-09 · outputs and mirrors · current

## How it showed
A model that tested views found it on real nodes. Clearing a map of one vote delayed a mirror of 1.5 million tiles by seconds.

## Cause
A `clear` did not say which cells it had removed.

## Fix
It is applied cell by cell, in slices. The cells that one event has changed are now applied and rendered in slices too.

## Test
`clearing_one_field_renders_no_other` and `what_one_event_has_changed_is_rendered_in_slices`. The check is `live_mirror_lags_after_clear`. It also passes with three million tiles.

## Cost
Clearing a large visible map costs as much as removing its entries.
