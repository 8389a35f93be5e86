# restore-8: after a rescue, a rejected follow-up by name skipped its handler

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** `restore_rescue_withholds_refund`: a payment to a name that nobody had became a dead letter with the code `restored`, and was not refunded.

**Cause.** A rescue leaves the directory of names out, so a rejection there counted as one from outside the backup, where the receiver may still await its own restore.

**Fix.** Nothing is outside a backup that has every context.

**Tests.** `rescues::a_follow_up_to_a_name_that_nobody_has_is_rejected_as_without_a_rescue` in the simulator.

**Cost.** None.
