# A timer fired early when the one wrong clock of two jumped, and stayed behind

2027-01-02 · timers, follow-ups, tasks and names · current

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
The seed fails without the fix too, and passes with it. A clock that ends up behind by less than the wait makes the timer late by that much, as [the guarantees](../../docs/guarantees.md#clocks) say.

## Cost
While two clocks disagree, a timer may take one more commit before it fires. No format has changed.

The later clock may be the wrong one. If it steps back to within the wait, or runs slow, the two readings are just those of an earlier clock that has jumped forward, so the timer must wait.
It is then late by what that clock lost, on top of the former bound of its own delay and 2 s, but not beyond the end of its wait by the later clock. Later periods of a repeating timer keep that shift. The guarantees now say so.

## An attempt to break it
A model that did not write the fix saw its test, as it now stands, fail without it, and found one more bug.

**A repeating timer that was overdue counted the jump as missed periods.** If its period had ended by the later clock too, as after a restart, it rightly fired, but counted by the earlier clock alone:
82,816 periods of a second in 16 s. Its wait by the later clock moved on as far, and so guarded it no longer. `Timer::missed_periods` now counts no more than have passed by either clock.
`an_overdue_repeating_timer_does_not_count_the_jump_of_a_wrong_clock_as_missed_periods` fails without that.

The rest was by reading, and found only the lateness under Cost:
- Several jumps fire nothing early, since the wait by the later clock is kept until the time itself reaches it. After a jump to near the truth, the timer is due at the end of that wait, whatever follows.
- No timer is put off for ever. A correction never sets it beyond the end of that wait, and the one that sets it there is the last.
- None spins. Each correction waits for all that is left, and both clocks run on with the monotonic one between readings.

## timer-late
That lateness was the known issue timer-late: a timer of 20 s fired after 50 s.

The wall clocks can't tell which of them has jumped, but a leader also has its monotonic clock. A timer was set before it first came due. So once its whole delay has passed since then, it can't be early.
The leader notes that moment in memory (`Timers::note_due`), and no correction puts the timer off beyond it. The note is for one wait, so a timer that is set anew starts afresh.
It only shortens corrections, and those are needed only if the later clock is right. Such a clock never gives two waits the same start at different times.

`a_timer_is_late_by_no_more_than_its_delay_if_the_later_clock_of_two_is_wrong_and_steps_back` was the expected failure, and was seen to fail without the fix. It now has five cases, and also demands that the timer is not early.
`a_timer_that_is_set_anew_after_it_was_put_off_waits_its_whole_delay` is for the note, and passes without the fix too.

The cost is one note in memory for each timer that comes due with such a wait. No format has changed. A timer that moves away leaves its note until the term ends.

### What remains, and why
The note goes with its leader, and the next one counts anew. In the test's run the clocks show 0 and 30 s when the timer is set, and the later then loses 20 s. A new leader that starts 25 s later reads 25 and 35 s.
It would read the same 5 s after the timer was set, if the later clock were right and the earlier had jumped by 20 s. Then the timer must not fire yet. To store what a leader has seen would not close that gap,
since it may fail before it has stored anything. `a_timer_whose_later_clock_steps_back_is_no_later_if_both_nodes_restart_meanwhile` is expected to fail.

Each period of a repeating timer is a wait of its own. So each may be put off by up to a period, until the timer has fallen behind by as much as it did before this fix.

### A second opinion on timer-late
**The fix made a repeating timer early, and that is mended.** The earlier clock, which is the wrong one, catches up in steps, and is under 2 s behind when the monotonic clock ends a period. The next period counted from
that clock's time, and kept no wait by the later one, since the two then count as the same. Once the clock was right, every later period came early by that lag. Now it counts from the later clock, as a new timer does.
`a_repeating_timer_is_never_early_if_the_earlier_clock_of_two_catches_up_in_steps` failed before, with a second beat at 39 s for 40.

The rest was by reading. A note is only ever taken after its wait began, so it understates the time waited. That also holds if its context moves away and back, is restored, or has its run undone.
A new leader has no note, and so only waits longer.

A further reading of the bound on missed periods found no fault. It can only lower the count, the next time is worked out from that same count, and so no period is counted twice. Where it does not apply, the wait by the later clock has not ended, and
either the timer is corrected and does not fire, or that clock is no longer heard to be ahead.

That mend was read once more, and no fault was found. The next period starts no earlier than the event's time, and no later than the end of the wait by the later clock. Nothing new was run against it.
