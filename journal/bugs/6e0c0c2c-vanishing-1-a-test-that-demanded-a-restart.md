# vanishing-1: a test demanded a restart where a rebuild was right

2027-01-09 · tests · current

**Who found it.** A model that ran the nodes' tests on a busy machine.

**How it showed.** `vanishing::a_node_whose_files_are_removed_fetches_its_replicas_again` once gave up waiting for the node to restart.

**Cause.** A read missed the removed segment before the node's regular look at its files did. The replica was set aside and rebuilt within a second, as documented, so nothing was left to restart for.

**Fix.** For removed segments, the test takes either way of noticing. It still demands new segments, and the right count from that node and one other.

**Tests.** That test, 30 times.

**Cost.** None.
