# live-11: an owner's mirror hid a field from its target

2027-01-09 · outputs and mirrors · current

## How it showed
A model that tested views found it on real nodes. A guest without a seat saw her gold in her own mirror, and not in that of the hall above her table.

## Cause
Beneath a context with viewers, a player had her own group only by a seat there.

## Fix
An entry for a group of one is also shown to that player in person. No seat gives that to another, so a seat at the hall still shows nothing that is kept to a table.

## Test
`a_player_needs_no_seat_to_see_what_is_shown_to_him_by_name_beneath_a_field_for_all`. The check is `live_target_in_owners_mirror`.

## Cost
Each update of a player's mirror looks up one more group.
