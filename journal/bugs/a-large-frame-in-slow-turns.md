# A large frame took sixteen budgets of a slow turn

2027-01-02 · flow control · current

## How it showed
On a busy machine, `a_large_frame_is_served_over_many_turns_and_each_repeat_in_it_is_answered` failed now and then: the reply to a frame's first call came behind 6,654 answers to its pings, where 5,000 are allowed.

## Causes
- A turn's budget for reading grows fourfold if turns are slow, and fourfold again if the lane is flooded. One connection could take all of that, which is 8,192 pings.
- The test's call was to an unknown event. Since [gateway-6](gateway-6-retry-at-another-build.md) that refusal waits for a commit, so its place among the answers measured the disk, and not the turn.

## Fix
One connection is served at most four budgets in a turn, which is 2,048 pings. The whole budget is unchanged.

## Test
`a_large_frame_is_served_over_many_turns_even_if_those_are_slow` replaces the second half of the old test, with the same 200,000 pings and the same bound. Its calls are again ones that the gateway refuses by itself. There
are twenty, all through the frame, and it is sent once more while another connection makes the turns slow. Without the fix a reply came 8,190 answers late.

## Cost
A flooded lane whose turns take over 6 ms reads less in each, if fewer than four connections have input. That was not measured.

## A second opinion
The new test is as strict as the old. It has the same frame, bound and first call's place, and nineteen more calls. The old call was refused by the gateway itself when that test was written, as the new ones are. The half about
repeats is unchanged. Without the fix the new test failed, and with it passed seven runs of seven. By reading, a reply can't overtake the answers to earlier pings, and is late by two turns at most, which is 4,096 of them.
