# A second reading of the last fixes and judges

2027-01-10 · testing · current

A model that wrote none of the changes read the last fixes as they landed, and the tests that changed with them. All verdicts here are by reading, and nothing was built or run.
It found no lost data, no wrong answer, no broken order of a client's calls, and no old data that fails to open. Two judges are less strict in one case each, and one nightly check can't reach its subject.

## Changes to the product
- **Issuers in backups (58abeb98).** The header's new field is optional, so older files open. A restore compares the issuers before it changes anything, and loads no context until the cluster has logged them.
  A node with two entries of one issuer, a custom `audience-claim` and different prefixes or roles now refuses its file. That is meant, and is a step of the upgrade.
- **Letters whose history is not known (cf1c7a58).** An earlier release's empty mark now reads as `may_be_undone`, which is the careful side. The new kind of addressee comes last, so stored ones keep their numbers.
  Loading a letter takes its mark back, but a backup has the marks too, and they are loaded after the letters. So a letter that was `undone` at the backup stays so.
- **Clocks that are set back (c3609e56).** Two dates are now also compared if the sending lies over 10 s in the future. Every other case is decided as before.
- **Links to try (95856f76).** It changes when a link is tried and listed, and not who may vote. A node still founds no shard while it offers to adopt one. The changed message is within peer protocol 31, and the last release spoke 29.
- **Bans (baf1b917).** A sender is told "saved" only after writes that began after its records had come. A node that has followed its own clock's step dates a ban only by a peer's word, unless it is the only node.
- **A sweep's failed trial (bea75263).** Only a sweep that waits and is undecided starts over, through the usual abort.
- **Small calls beside a full tail (5c68ff47).** They leave the queue in its order, and pass the usual checks. One that turns out large is rolled back and stays listed, so its client's later calls wait for it, and a repeat joins it.
  It is parked only while the tail is full, and is woken when that ends. An event with locks on other shards is never parked so. A query with a result of over 4 KiB waits too, which costs only time.

## Tests that others changed
| test | verdict |
| --- | --- |
| `record_judge.py`, namesakes (6fc7b7e7) | Stricter. A follow-up that reached a later namesake never failed a profile, and now it can. But the allowance for record-16 is the longest wait of any call at that time, which is seconds during a failover. A new bug there would be counted as record-16, and fail nothing. |
| `record_model.py` and `types_model.py`, "taken" | Stricter. Only the deleting event may find a deleted name taken. The operation `Panic` is sent again. |
| The same judges, calls that give up on the directory | Less strict in one case, since the excuse is new. The guarantees allow it, and both judges check the message and half a window. Neither checks that the call wanted a deleted name, so a call that waits without cause would pass. |
| `audits_cross_a_lossy_link_that_repeats_after_200_ms` | As a demand on a fix it is stricter: the old draw and eleven more, with the same limit and length. As an expected failure it needs only one bad draw of twelve. The twelve were chosen after the one had stopped failing, and the bug is still open. |
| `other_classes_pass_a_long_packet_and_its_own_does_not` | As strict. It demands the new order of all four packets exactly, and a new test bounds how long replication may go first. |
| `a_new_link_restarts_only_the_dials_that_are_unanswered_and_not_for_ever` | Stricter in its count: exactly 2 tries, where it allowed 4. It no longer reaches `MAX_RESTARTS`, so this test would not notice the loss of that bound. |
| The runner's judging of subscribers (61278a51) | As strict about gaps, order and content. Less strict about a subscriber's last outputs, as follows. |

The runner waits up to 20 s longer for feeds. It then does not demand the last outputs of a subscriber that is still cut off, if its thread has ever given up on calls or chores. The report counts those subscribers.
Giving up does not always fail the run. The thread's complaint is read only in the set-up, which corrects [the earlier reading](2027-01-10-a-second-reading-of-judges-and-changed-tests.md). A call that was sent and abandoned usually fails `waits`. Chores and calls that were never sent don't, nor do calls while more nodes are out than are tolerated.
To close that, the runner should fail a run that ends with such a subscriber while no more nodes are out than are tolerated.

## The check that fails in its set-up
`wire_subscribers_are_sent_to_node_without_id` starts a fourth node without the cluster's id, and waits for it to lead a shard. Since 745c124a such a node is unfit once another has the id. It founds no shard, gets no replica and admits no subtree, as `unfit_newcomers_lack_the_id` demands.
So the set-up is out of date, and the product is right. The control is not affected.

The situation of wire-8 can still arise, so the check should stay. `via` names a leader whatever its fitness, and a crowd's hosts are chosen without regard to fitness.
A restart without the id would not mend the check: the node would lose the lead, and the check would pass without testing anything. This edit should, and has not been tried:

1. Use three nodes with tolerate 1, and no fourth. Give the third a key folder of its own, and found the cluster with `gives_id` off. While no node has the id, none is unfit.
2. Open the zone with the operator's token, and pin it to the third node.
3. Write `cluster.id` into the first two nodes' folder, and in the control into both folders. The third is now unfit. It keeps its replica and its lead, since no node can take its place.
4. Give the clients only the first two addresses. Require before and after the outputs that the zone is on the third node, and outside the control that `status` names that node as `lacks_id`.

The four clients, the 300 outputs, their pace and the limit of 2 s stay as they are. The mended check should be seen to fail on a build without the fix of wire-8.
Until then the node's refusal and the clients' leaving are tested only apart, and the simulator's test has a node that knows no cluster, not one that lacks the id.

## Since then
Both mends are made. The runner now records a subscriber that ends cut off, and `outputs` fails unless more nodes were out than are tolerated within 10 s of that. A subscriber that has found no node at all was never judged, and now is.
The check follows the four steps above. It passed once, with longest waits of 0.1 to 0.2 s against 0.0 s in its control, so its clients do meet the node without the id. It was not run on a build without the fix of wire-8.
