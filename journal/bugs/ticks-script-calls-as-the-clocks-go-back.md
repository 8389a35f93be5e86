# The script of ticks called in the very moment in which all clocks went back

2027-01-02 · tests · current

## How it showed
`each_period_is_fired_or_counted_once_through_a_move_a_failover_and_a_day_without_power` failed at 4859dfb, when the call that reads its diary was `expired`.

## Cause
The script sets all five clocks back by a day, and called at once. A node takes the cluster's time from the clocks that it has heard, so that time is still a day ahead until it has heard the others again.
It must not follow its own clock alone, or one wrong clock would be believed (P36). P35 allows a refusal while the time is wrong. So the test was at fault.

## Fix
The script waits 300 ms before it calls.

## A second opinion
Agreed, by reading. Every assertion is unchanged, and they now cover 300 ms more of the diary, just after the clocks went back. The call must still succeed, so a refusal that lasts fails the script.
What is no longer demanded is that a call succeeds in those 300 ms. At 1bd8b49 it succeeded anyway, after waits of 0, 50, 150 and 300 ms, with the clocks set back at eight different moments each.
The failure at 4859dfb was not repeated.
