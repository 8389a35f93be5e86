# known-7: during a rollout, mirrors showed what had been hidden, and left out what they could not read

2027-01-02 · deploys and values · current

This also covers the smaller finding that a deploy was not told of fields that have become visible.

## How it showed
The documents admitted all three, and there was no reproduction. The tests below show the first two on the earlier code.

## Cause
A gateway rendered views by its own build alone, and hid a cell that it could not decode. The stored schema had no marks.

## Fix
A kind now says who sees each field, and gossip says which kinds each running build has. A gateway shows only what all running builds would (`Views::narrowed`). So a field that has lost its mark, or is now
for its target alone, is hidden as soon as the first new node is up. When that changes a gateway's views, its mirrors end with `unavailable`, and clients begin them again.

Where another build shows by groups what this one shows to all, this one lacks the code, and answers `unavailable` for that view. It does the same for a view with a value that it can't read.

`loom check-build` names each field that the new build shows to more viewers than the running one. That refuses nothing, since marking a field is an ordinary change.

Ending every affected mirror on old nodes was the other option. At the start of a rollout, one node would then have had to serve them all.

## Test
The simulator's `rollouts::an_old_node_stops_showing_a_field_that_has_lost_its_mark`, and in `runtime/tests/api`, `a_view_with_a_value_that_the_build_cannot_read_is_not_shown_without_it`. Both fail on the earlier code.
`a_deploy_is_told_of_fields_that_become_visible` tests a new function.

## Cost
Nothing says which of two builds is the later. So an existing field that gets a mark is shown only once the last old node is gone, and if groups are taken off a field, only old nodes serve its view until then.
A deploy that changes marks restarts mirrors. One unreadable value makes its whole view unavailable.

## A second opinion
This was only read, and its tests run. A stranger gets `forbidden` for an unreadable view as for any other. A value that can be stored is never too deep to be shown, so no player can make a view unavailable in that way. Nothing was changed.
