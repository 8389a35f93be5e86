# clients-6: a mirror that reconnected showed another context

2027-01-02 · clients · current

## How it showed
`clients_mirror_namesake`: all four clients showed Bob's piece in place of Ada's. All four now follow Ada's.

## Cause
A mirror was asked for by path alone, both when it resumed and when it followed `moved_to`. Whichever context had come to that path was
shown.

## Fix
A context now has an *identity*: 32 bits of a hash of its first path and of the seed of the event that created it. It is the value of its
`EXISTS` cell, which was empty. So it goes with the context to a new owner and into backups, and views already stream it. A mirror's first
update has it, and the client names it in every later `mirror`. If another context is at the path, the answer is `no_such_context`, with
where the last one to leave went.

That last one may be a namesake too. The client then finds the wrong identity there as well, and the mirror ends; after 32 hops without an
update it ends anyway.

## Test
The conformance test `a_mirror_that_names_its_context_is_led_to_it_and_never_shown_a_namesake`, and the script "a mirror names its context
when it resumes and when it follows". Both fail without the fix.

## Cost
Four bytes for each context, and one SHA-256 when it is created. The field `identity` is added to `mirror` and `update`. Old pages and
backups are read as they are.

Contexts from before this change all have the identity 0, so two of those are not told apart when one moves to the
other's path.

## What was considered and not done
The path's incarnation would do for resuming. But following would need the incarnation at the new path, which the old path's shard never
learns, and the count starts again at a path that has long been empty.

## A second opinion
The reproduction passes in all four clients. But a mirror ended, where it could have followed, if a namesake had come to its path and left again
while the client was away, since a path told only where the last context went.

## Each departure names its context
The record of an incarnation's end now has the identity of the context that left. A view's first copy brings the path's last 256 departures, and its
stream brings later ones. A mirror is told where *its* context went: by its incarnation if it has begun, and otherwise by the identity that it names.
It is no longer led after a namesake. No client changes.

The test is `a_mirror_is_led_to_its_context_though_a_namesake_has_come_and_left`, which fails without the fix. It costs up to five bytes in each record
of an end (data format 5; older records and intents are read as of identity 0), and changes two steps of a view's stream (peer protocol 7).

A mirror still ends if its client stays away for longer than ends are kept, for over 256 departures from its path, or for over 32 moves of its
context. In the last case the error has the next path.

## A second opinion on that
Nothing broke, by reading: older records and intents, a context that leaves and comes back, a first copy that begins after forgotten ends, and a viewer without a seat.
A view's departures are not counted in its size, but are at most 256 paths.
