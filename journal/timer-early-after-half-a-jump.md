# A timer fired early when the one wrong clock of two jumped, and stayed behind

## How it showed
Seed 3000000178 of `one_bad_clock_a_hanging_handler_or_an_old_build_costs_only_time` failed `timers`, once other fixes had changed its run: a timer of 216 ms ran 81 ms early. That breaks P36.
Two nodes had just started and heard no third. One's clock was a year behind when the timer was set, and then jumped to 5 s behind. A timer of any length would have fired at that moment.

## Cause
Two such nodes go by the earlier clock, and a timer also records its wait by the later one. That record was used only if the time had jumped to within 2 s of the wait's start.
Any other jump forward passed for the end of the wait.

## Fix
When a timer comes due while the clocks still disagree, it also asks the later one (`Timer::correct`). If by that the wait has begun and not ended, the timer is set for what is left.
A later clock that has gone back to before the wait was the wrong one, and holds nothing up.

## Test
`a_timer_is_not_early_if_the_one_wrong_clock_of_two_jumps_most_of_the_way_forward`, in the simulator's `clocks.rs`, fails without the fix. It also checks that the timer is not late.
The seed fails without the fix too, and passes with it. A clock that ends up behind by less than the wait makes the timer late by that much, as [the guarantees](../docs/guarantees.md#clocks) say.

## Cost
While two clocks disagree, a timer may take one more commit before it fires. No format has changed.
