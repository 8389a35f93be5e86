# K72: a whole world's restore could not be resumed

2027-01-09 · backups · current

**Who found it.** It was a known issue.

**How it showed.** `--resume` said to start again in a new cluster.

**Cause.** The first release left a world open while it was loaded, so a second import could overwrite events. The refusal outlived that.

**Fix.** It is resumed if the cluster is still closed, and the cluster is now closed before the note says that loading has begun. A restore that was interrupted just before it opened the cluster is resumed too. A paused first run that closes the cluster after the second has ended opens it again. An unfinished restore still blocks the backups that cover it, which would otherwise be of half a world.

**Tests.** `reach::the_restore_of_a_whole_world_is_resumed`, which failed before.

**Cost.** One more request.

**Still open.** A subtree whose restore has stopped stays closed until `--resume`, as `rescue_left_stopped_restore_stays_closed` shows. Only the command has the file, so no node can finish it, and a node can't tell a dead command from a slow one. Undoing it after a time has not been tried.
