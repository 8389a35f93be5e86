# names-1: late news of a name's last holder can misdirect a follow-up to the next

This bug is open.

## How it showed
By reading, and then in the simulator. An account went to another region and back, and the directory of names heard of neither change yet. The root then deleted the region, which the directory did hear of, and a new account took
the name at the same address. When the first change came in, a letter by name was returned with `no_such_context`, though the new account existed. No letter is lost or applied twice.

## Cause
An entry of the directory is [a count for each path](finding-by-name.md), and a name is free when all counts are zero. The two changes of a round trip add up to nothing, so their absence can't be seen. One of them alone looks just like a change
of the new holder's, so the name's alias follows it, and the follow-up goes after the old holder. The other change puts that right.

A round trip is safe if the context's own owners have made all changes and the deletion, since each sender's follow-ups keep their order. So it takes an owner further up, and two follow-ups that both come after the new claim, with the letter between them.

## Test
`so_it_does_if_the_directory_hears_late_of_a_round_trip_of_the_last_holder`, in the simulator's `names` scripts, is expected to fail. The test before it is its control.

## Fixes that were weighed
None of them was built.

| fix | why not yet |
| --- | --- |
| Let a follow-up by name take any context of that name that it meets | It would be applied to a successor after its receiver's deletion, which breaks another promise. Nor does it help if the new holder is elsewhere. |
| Name the context's identity in each change, and ignore those of other holders | This would mend it. It changes stored entries and pending follow-ups, and an owner must ask every findable context beneath it for its identity. |
| Have each change sent from the address that is left, so that those of one address keep their order | This would mend it, but for a parcel that is attached elsewhere than `detach` was told. It changes which follow-ups a subtree's backup holds, on which restores rely. |
