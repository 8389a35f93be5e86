# features-4: a parcel that is not attached

2027-01-02 · timers, follow-ups, tasks and names · current

## How it showed

An event detached a context, the new owner's method returned an error, and the event went on. It was answered with `ok`. The context was
gone with its state and its tasks, and its unique name was taken for good.

| reproduction | before | after |
| --- | --- | --- |
| `features_dropped_parcel` | fails: the event: ok; Ada and her coins are gone, 0 tasks are parked, her name is taken | passes: the event: handler_failed; Ada has 100 of 100 coins |

## Cause

`uproot` clears the pages of a context that is carried, and nothing checked that a `plant` followed.

## Fix

A run keeps a wrapping sum, `Footprint::loose_parcels`. `detach_child` adds a hash of the parcel's `Journey`, and `attach_child` takes it off. A call to
another shard returns its share in `Returned`, and `undo_on_error` puts back the sum that it began with. `Scope::end` rejects an event that would succeed with a sum other than
zero, with `handler_failed`. That covers a parcel that is dropped, one whose attaching is undone, and one that is attached twice.

## Test

`an_event_that_does_not_attach_each_parcel_once_is_rejected` in `crates/runtime/tests/api/tree.rs`, on one shard and on many. It fails without the fix.

`forwarding_addresses_that_form_a_circle_end_in_a_rejection` made its circle by dropping a parcel. It now makes the same forwarding addresses by attaching
the parcel to another owner than it was bound for, and deleting it there.

## Cost

`Returned` has one more number. An application that dropped a parcel in order to delete a context must call `delete`. One that stored a parcel, or sent it in a
follow-up or a timer, is now rejected, which its documentation never allowed. A parcel that is stored already can't be attached any more.

## Considered and not done

The check was first made in `Run::conclude`, after the application had returned. The simulator's replay wraps the application, and so took such an event for one
that succeeds: `a_cluster_under_any_faults_gives_the_answers_of_one_shard` failed, since its generated programs drop parcels. That test is unchanged.

`Drop` can't tell: a parcel is dropped whenever it has been encoded for another shard, and by every unwinding. A plain count is fooled by a copy.

## A second opinion

The reproduction passes. No valid event was found that the check rejects. The test now also has, on one shard and on many, a parcel that is attached elsewhere after its first attaching was undone, and
a context that changes owner twice in one event, so that the dry run does not see the first change. A run that still lacks an answer is suspended whatever `Scope::end` says.

The changed test of a circle is as strict as before. It now asserts that each of the two addresses forwards to the other.
