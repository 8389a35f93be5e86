# steward-9: a restore in place brought back a deleted context's task without a mark

2027-01-10 · backups · current

**Who found it.** A model that tested the operator's tools at b59f42ed.

**How it showed.** A parked task of a deleted context was retried after a backup, and its `#[on_finished]` paid another room 7 coins. After a restore in place a second retry paid them again.

**Cause.** The match that marks pending work ended in a wildcard, and such tasks have a kind of cell of their own. A second list, for resumed restores, lacked them too.

**Fix.** They are marked like other tasks. The match now names every kind of cell, so a new kind does not compile until somebody has decided about it, and the second list is gone.

The same tester suspected the opposite case, which was real too. A task that was started after the backup, and left by the deletion, could be retried although the restore had undone its start. [The sweep](b59f42ed-quiet-3-undone-letters-under-way.md) marks all tasks at the subtree's addresses `may_be_applied`, and loading one of the backup's takes that back. They are not made unsendable, as undone letters are, since the outside may have been paid and the result may be wanted.

**Tests.** `leftovers::a_task_of_a_deleted_context_does_not_pay_the_outside_again` and `leftovers::a_task_whose_start_is_undone_runs_only_if_the_operator_insists` among the command's tests, and the check `restored_orphan_pays_once`.

**Cost.** None.
