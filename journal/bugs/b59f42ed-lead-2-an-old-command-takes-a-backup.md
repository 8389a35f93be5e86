# lead-2, K247: the command of an earlier release left the issuers out of a backup

2027-01-10 · backups · current

**Who found it.** A model that followed up known issues of b59f42ed.

**How it showed.** The `loom` of 7a0581c4 backed up a cluster of b59f42ed, and ended with 0. The file was restored beside a changed prefix of an issuer, and a retry was applied twice. A still older command would leave the bans out.

**Cause.** The command writes the header, and the nodes only name the layout. So a file could claim a layout and lack what that has.

**Fix.** The command names the layout that it writes in each `backup/keep`, and a node keeps a snapshot only for its own. No backup can be read without that. One number covers whatever later layouts add, which a flag for bans did not.

A restore can't tell a file that was written in this way before the fix: each member that the old command leaves out may also be absent from a true file of layout 7.

**Tests.** `leftovers::the_command_of_another_release_takes_no_backup` among the command's tests, and the check `earlier_command_leaves_the_issuers_out`.

**Cost.** A scheduled backup fails until its `loom` is updated. That includes the `loom` of b59f42ed, which names no layout.
