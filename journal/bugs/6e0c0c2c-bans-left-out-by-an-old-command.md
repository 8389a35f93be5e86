# bans-left-out: the command of 6e0c0c2c left the bans out of a backup

2027-01-09 · backups · current

**Who found it.** A model that wrote none of the code.

**How it showed.** It backed up upgraded nodes and reported success. The file had layout 6, and no bans.

**Cause.** The command writes the file, and the nodes only name its layout.

**Fix.** A command says that it takes the bans when it asks the nodes to keep its snapshot. A node that knows of a ban refuses any other. Refusing every old command was rejected, since scheduled backups would stop even where they are whole.

**Tests.** `bans::a_command_that_would_leave_them_out_gets_no_backup`, which failed before.

**Cost.** In such a cluster the old `loom upgrade` is refused too.
