# twin-15: a restore misses an old node that has a new address

2027-01-10 · operators' tools · current

**Who found it.** A model that wrote none of the code, by reading, and then on the real programs.

**How it showed.** The old node restarted at another client address after the backup. The restore succeeded, and both clusters confirmed events.

**Cause.** The restore asks only the addresses that the backup has, and has no other source of them.

**Fix.** Not fixed yet.

**Tests.** `twin_old_node_has_a_new_address`, expected to fail.

**Cost.** None yet.
