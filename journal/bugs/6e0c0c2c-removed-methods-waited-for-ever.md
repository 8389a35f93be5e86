# Work whose method a deploy had removed waited for ever

2027-01-09 · deploys · current

**Who found it.** It was a known issue.

**How it showed.** A follow-up for a removed method held up all those behind it.

**Cause.** [Postponing](../decisions/postponing.md) dates from a time when builds had no identity.

**Fix.** Once every node that is not lost has had one stored schema for ten minutes, such work becomes a dead letter or a parked task. The time allows for slow gossip, and for a deploy that is turned back. A follow-up's receiver decides, and records the rejection, so no late copy is applied as well. Its sender is not told, so nothing is used up. A repeating timer holds nothing up, and keeps its periods by waiting.

**Tests.** `removed_methods` among the API's tests, and the script `follow_ups_wait_while_a_node_with_their_method_is_down_and_become_dead_letters_once_none_has_it`.

**Cost.** After a deploy has been turned back for over ten minutes, the later build's work must be retried by hand. A failover starts the time anew.
