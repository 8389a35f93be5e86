# clients-6: a mirror that reconnected showed another context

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

Two things remain. Contexts from before this change all have the identity 0, so two of those are not told apart when one moves to the
other's path. And a mirror ends, where it could have followed, if a namesake has come to its path and left again while the client was away.

## What was considered and not done
The path's incarnation would do for resuming. But following would need the incarnation at the new path, which the old path's shard never
learns, and the count starts again at a path that has long been empty.

## A second opinion
The reproduction passes in all four clients. The end of a mirror after a namesake has come and left is still open, and is shown by
`a_mirror_is_led_to_its_context_though_a_namesake_has_come_and_left`, which is expected to fail. By reading, the bound of 32 hops also ends
the mirror of a context that has moved on more often than that while its client was away. The error then has the next path.
