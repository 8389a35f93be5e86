# ops-2: a fork of a fork kept its id

2027-01-09 · identity · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** `ops_fork_of_a_fork_joins_it`: copies of a fork were forked with the same label. One joined the original, and a test's 500 coins landed there.

**Cause.** The same label was taken for a repeated command, even if the directory had run since.

**Fix.** The command counts as repeated only while the directory has not run in that fork. After that, the label is refused. A new id would be worse: a script that forks before each start would move the fork's own nodes out of their cluster.

A sibling: after a mistyped label, the right one gave another id than at the other nodes. The id now comes from the cluster in which the directory last ran.

**Tests.** `forks::a_copy_of_a_fork_needs_another_label` and `forks::a_mistyped_label_can_be_corrected`. Both failed before.

**Cost.** A script that runs `fork` before each start now fails from the second start on.
