# K57: a root whose upgrade has created children is not empty

2027-01-09 · backups · current

**Who found it.** It was a known issue.

**How it showed.** After `init` and a read, a restore is refused as `not_empty`.

**Cause.** The read runs the root's upgrade, which creates children. A restore can tell only of the root itself that nothing else has written to it.

**Fix.** Open. Two designs were worked out, and neither was built. Ignoring the children of an untouched root is unsafe, since events reach a child without touching the root. A digest in each context that the upgrade creates would tell, but the restore must then delete those that the backup lacks, with their names, and without running a handler. The refusal loses nothing.

**Tests.** `a_root_that_was_only_read_is_still_empty_though_its_upgrade_creates_children` is expected to fail again. It had been changed to demand the fault.

**Cost.** None.
