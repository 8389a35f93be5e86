# seeds-2: an old disk refused `loom lost` for a former member's sake

2027-01-09 · replication · current

**Who found it.** The simulator, with seed 930273 at dd14cff1.

**How it showed.** Two shards had lost one disk each and had one old disk, which they tolerate. `loom lost` got `old_disk` for ever, and they never served again.

**Cause.** Each replica refuses a declaration if its group's lost, stale and old disks are too many. The old disk counted them among the members that it remembered. One of those had been replaced since, and had an empty replica, which made three.
A recovery election needs the vote of every member that runs, so none could be won. A first guess, that a stale `open_branch` contests the new leader, was wrong.

**Fix.** Each replica tells the operator's node its membership too, and all count by the latest one. That changes two messages between nodes.
A group that was replaced is still not revived, since whoever knows of later members also tells of later commits, and no candidate may lack those.

**Tests.** `an_old_disk_does_not_refuse_a_declaration_for_a_former_members_sake` failed with the same refusal. There the former member is declared lost as well. The seed passes too.

**Cost.** A membership for each replica in those messages.
