# K220: a restore on slow clocks ran tasks again

2027-01-10 · backups · current

**Who found it.** It was a stated limit of b59f42ed. A model that read the journal saw that a fix was left to try.

**How it showed.** The old cluster ran the task of a timer that its backup had pending. The backup was restored on a node that was an hour behind, and the task ran again under a new key.

**Cause.** Only the new nodes' time said how far the old cluster may have come.

**Fix.** The command has two more witnesses: its own clock, and the backup's date. It gives the nodes the latest of the three. [An earlier decision](../decisions/a-restore-assumes-the-worst.md) feared that one fast clock would then spoil later restores. That holds for stamps, which are left alone. A mark only parks tasks, and the command asks first if the nodes are over a minute behind it.

If the command's clock is as slow as the nodes', as when it runs on one of them, nothing in reach knows the time. The bucket's clock is not asked.

**Tests.** `the_commands_time_counts_if_the_nodes_clocks_are_behind_it` among the API's tests, and the check `restore_on_slow_clocks_repeats_no_task`.

**Cost.** A command whose clock is ahead parks tasks for that much longer. There is one more question.
