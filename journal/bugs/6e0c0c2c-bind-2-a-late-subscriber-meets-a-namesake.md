# bind-2: a subscriber that returns late gets a namesake's outputs

2027-01-10 · outputs · current

**Who found it.** A model that wrote none of the code, on real nodes, with all four clients.

**How it showed.** A context that had never emitted was deleted while its subscriber was offline. With `--retry-window 10`, a namesake came 170 s later. The subscriber got its output, and no end (P76).

**Cause.** `Incarnations::sweep` forgot an empty path that never had an output, so the namesake was incarnation 0 again.

**Fix.** A shard keeps one number, above every incarnation that it has forgotten. A context that comes to a path without a count starts there. Each chunk of a move carries the number, since the forgotten paths go along unseen.

| option | verdict |
| --- | --- |
| Keep the count for good | That keeps a page and a name for every path that was ever used, against the promises on disks and erasure. |
| Give the client a mark of the context's identity | It changes the protocol and all four clients. Folded into `incarnation` it would not, but a context that leaves and comes back has the same identity in both stays. |
| Set the count when somebody first subscribes | A subscription would need a write, also on full disks, and one from before the upgrade would be ended. |
| Start above all that the shard has forgotten | Chosen. It is exact, names no path, and changes no client. |

Views count incarnations too, from their first copy on. One that was copied while the path was still empty would have gone on from 0, and its mirrors would have ended at the next move. So the stream now tells when a count is set.
That also mends a view which had outlived the count of its empty path.

**Tests.** `one_who_resumes_after_its_path_was_forgotten_gets_nothing_of_a_namesake` and `a_mirror_that_has_waited_for_its_context_at_a_forgotten_path_outlasts_a_move` in the simulator. `bind_late_subscriber_meets_a_namesake` on real nodes.

**Cost.** Once a shard has forgotten a path, each context that comes to an unused one has a cell of up to about ten bytes. A chunk has one more number, and a stored one without it is read as 0.
