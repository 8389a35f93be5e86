# admin-9: a dead letter from before the upgrade was rejected again

2027-01-09 · deploys · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A follow-up was sent after its receiver's deletion. After the upgrade the receiver was created, and the retry got `no_such_context`. It arrives if the later release has kept it.

**Cause.** An old dead letter's postmark precedes every succession, so it is taken to be for the deleted context.

**Fix.** An old letter that found nobody counts as sent when it was kept. One that a context has refused is still for that context.

**Tests.** `a_letter_of_an_earlier_release_that_found_nobody_is_for_the_next_context_there`, and `admin_old_dead_letter_is_rejected_again`.

**Cost.** If such a letter was sent before the deletion and held up, its retry reaches the next context, as under the release that kept it.
