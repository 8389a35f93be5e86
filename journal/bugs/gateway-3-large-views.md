# gateway-3: a large view stalled its lane, and a stranger could cause that

2027-01-02 · outputs and mirrors · current

## How it showed
`gateway_large_view_deposes`, one mirror of a million entries: "3 new terms, and another player waited 6.07 s". `gateway_stranger_stalls_lane`, a player without a seat:
"7 requests, answered ['forbidden']: another player waited 2.52 s, 3 new terms, memory +421 MB".

## Cause
A gateway rendered a view in one turn, picked a snapshot in one, and freed it in one. It looked at a player's seat only once the whole view had been copied and rendered.

## Fix
**Rights come first.** While a view is wanted only by players whom the rule does not let in, it is *screened*: the stream's plan names only their own cells of the viewers' map. It is an
ordinary stream, so it waits for open intents and has an outdated context upgraded, as the full copy would. The view is copied once one of them has a seat.

**All work on a whole view is done in slices.**
- A rendering is a stack of chores, and stops after about 2,000 entries. The parts stay at their clock meanwhile, and mirrors wait. If a part starts over, so does the rendering.
- The cache notes as it goes which entries differ from the last publication, so publishing compares nothing.
- An update is picked 16,384 entries at a time, while the cache is held still. A view has one such update under way, and may publish between two.
- Large collections are freed 4,096 items at a time.

## Test
In the engine, under `standalone::tests::large_views`: a stranger is fed a few hundred bytes, no poll renders more than a slice, and what is picked in slices builds the right copy after a
change of seat, a cleared map, and a stream that starts over within a rendering. In the lane, `a_large_view_is_rendered_and_picked_over_many_turns`. All four fail without screening and with
rendering in one slice. The simulator's seeds for mirrors also pass with slices of 3 and 8 entries.

| afterwards, on a busy machine, with no new term | first update | another player's longest wait |
| --- | --- | --- |
| `gateway_stranger_stalls_lane` (191 requests, 1 MB more memory) | | 0.04 s |
| `gateway_large_view_deposes` | 4.8 s | 0.23 s |
| the same with 2,500,000 entries, which fails for its first update | 10.1 s | 0.49 s |

## Cost
- **Speed.** A player's mirror that the viewers' map lets in begins one commit later, if its lane does not have the view already.
- **Protocol.** A plan can name single cells. That is within version 7, which has not been released.

The cells that one event changes in one context are still applied and rendered in one turn, as that event was run in one. After a move or a failover the whole view is rendered again,
which delays its changes by a second or two for each million entries. Comparing the new copy with the old was not tried.

## A second opinion
Reading found no leak: rights are checked and an update is picked at one stamp, a screened view renders nothing, and a mirror that closes takes its picking with it.

One thing broke. A view that grew too large while it was held counted all questions as answered, so the update that was being picked would have answered a `sync` with older state, just before its mirror ended. A held view
now concludes nothing. `a_view_that_is_held_answers_no_question_though_it_has_grown_too_large` failed without that.

The pause after a move is shown by `a_change_does_not_wait_for_the_whole_view_after_a_move`, which is expected to fail.
