# studio-1: `cx.named` found nobody after a parcel was attached elsewhere

2027-01-10 · names · current

## How it showed
A model that wrote a small backend detached a player for one room, attached her to another, and asked `cx.named` for her in the same event. It got `None`, and the refusal that followed was final.

## Cause
The first run of such an event leaves a forwarding address to the room that `detach` was told, and the search followed that. The run was thrown away only if it ended without an error.

## Fix
The run knows each parcel that it has diverted, and the search also follows those (`Scope::diversions_from`). So the first run answers truly, and its error or panic may stand. Ending the run at the `attach` was turned down in [the decision](../decisions/only-the-owner-confirms-a-copy.md).

## Cost
An answer between shards names the address for which a diverted parcel was bound. The peer protocol changes.

## Test
`a_context_is_found_in_the_event_that_has_attached_its_owner_elsewhere_than_detach_was_told` in `testing/api`, and the check `named_after_attached_elsewhere`.
