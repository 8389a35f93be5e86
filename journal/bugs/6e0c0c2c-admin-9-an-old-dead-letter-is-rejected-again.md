# admin-9: a dead letter from before the upgrade was rejected again

2027-01-09 · deploys · current

**Who found it.** A model that wrote none of the code, on real nodes.

**How it showed.** A follow-up was sent after its receiver's deletion. After the upgrade the receiver was created, and the retry got `no_such_context`. It arrives if the later release has kept it.

**Cause.** An old dead letter's postmark precedes every succession, so it is taken to be for the deleted context.

**Fix.** Not fixed yet.

**Tests.** `admin_old_dead_letter_is_rejected_again`, expected to fail.

**Cost.** None yet.
