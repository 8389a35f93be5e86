# renamed-handler: an old sender took a follow-up back without its new member

2027-01-09 · authors and clients · current

## How it showed
A model found it by reading the code for the siblings of known faults. A new build added a member to an argument, and renamed its `#[on_rejected]` method. An old node then refunded 3 coins and none of 500 gems.

## Cause
The arguments were compared only with those of other builds' methods of the same name.

## Fix
They are also checked for what other builds have added to the follow-up's own method.

## Test
`a_rejected_follow_up_keeps_its_new_member_though_the_later_build_has_renamed_its_handler`.

## Cost
Such a rejection waits for the new build even if the member is in an argument that the method leaves out.
