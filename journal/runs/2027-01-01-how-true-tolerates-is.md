# How true `tolerates` is

2027-01-01 · testing and measuring · current

**Problem.** `tolerates` should always be true, and a failure takes time to notice. We had guessed that it overstates for
about a second, most of all after a restart with an old disk. The script `tolerates_falls_as_soon_as_a_failure_can_be_known`
measures it on seven simulated nodes, as the worst of eight moments in a second:

| fault | before | now |
| --- | --- | --- |
| a kill | 10 ms | 10 ms |
| a power loss, and a restart at once with an old disk | 10 ms | 10 ms |
| a power loss | 610 ms | 340 ms |
| the asked node is cut off | 1,900 ms | 400 ms |

The guess was wrong twice. A restart was never slow: its new nonce voids every word about the node. And the worst case was
one that we had not thought of. A leader doubted a follower after 1 s but resigned after 0.8 s, so one that was cut off
never said that anything was wrong, and its own node went on believing its last record.

**Choice.** A follower is doubted after three and a half missed heartbeats, and the leader's steward looks at once instead of
at its next sample. Less is not safe from false alarms: a follower that is well may leave 300 ms between two answers.

**Not built.** `status` could ask every leader to hear from its followers first. That would be exact as of the request, but
one request would open a link to every node, and would wait for the very machine that has failed. Faster heartbeats would
shorten the 400 ms, but they are nine in ten of an idle node's packets.
