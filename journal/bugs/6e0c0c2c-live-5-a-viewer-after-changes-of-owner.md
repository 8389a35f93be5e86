# live-5: a seated viewer was `forbidden` after changes of owner

2027-01-09 · clients · current

## How it showed
A model that tested real nodes found it. A mirror ended if its context changed owner twice in quick succession, or once during a reconnection (`live_viewer_after_two_changes`, `live_viewer_reconnects_after_change`).

## Cause
The client asked at a path that the context had left. The seats had gone with it, so the viewer was a stranger there, and was told nothing.

## Fix
The gateway goes after the named context by itself. If the viewer has a seat where it is now, he gets `moved_to` with that path, and otherwise `forbidden`.

Telling anybody who knows the identity would have been shorter. But a player who has lost his seat could then trace the context for ever.

## Test
The script `namesakes::a_mirror_is_led_to_its_context_only_if_its_player_still_has_a_seat_there`.

## Cost
One screening for each address on the way, up to 255.
