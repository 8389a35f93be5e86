# live-15: one name with many seats stopped a lane

2027-01-09 · outputs and mirrors · current

## How it showed
A model that tested views found it on real nodes. A dealer with a seat at each of 10,000 tables stopped a lane for seconds.

## Cause
Each seat copied and sorted all groups of its name.

## Fix
A name has a set of groups, and a publication notes only those gained or lost.

## Test
`a_seat_costs_the_same_however_many_its_name_has`. In `live_one_name_with_many_seats` the first update now comes after 0.2 s. With 100,000 tables it came after 2.3 s.

## Cost
A seat takes about twice the memory.
