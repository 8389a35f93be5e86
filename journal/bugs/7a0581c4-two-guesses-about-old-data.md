# Two guesses about what 7a0581c4 had stored

2027-01-10 · upgrades · current

Second readings found both. In each, a value of the earlier release said nothing, and was read as the best case.

## A restored follow-up reached a namesake
**Cause.** A backup has no trace of deleted contexts. So a restore now dates each follow-up that it loads, and notes each context that comes afterwards. 7a0581c4 did neither.
What it had restored was read as freshly sent, and went to whatever context had the address.

**Fix.** Work that has come out of a backup, and does not say when, is for no context at its address. It still goes to that shard, whose retry record says if it was applied, and otherwise it is rejected.
One that has met a forwarding address knows its context's id, and goes on. A restore of such a follow-up already had that rule.

| option | why not |
| --- | --- |
| Date it at the upgrade. | A namesake may have come between the restore and the upgrade, unrecorded. |
| Date it by its sending. | The same: the old release noted no arrival at an address that a restore had found empty. |

**Cost.** A follow-up whose receiver is still there is rejected too. Its sender is told, or an operator can send it on with `--to-occupant`.

**Test.** `a_follow_up_whose_restore_has_no_date_is_for_no_context_at_its_address` failed without the fix.

## A torn fork opened
**Cause.** The plain config outranks that of a closed fork, since it now stands for the proof. A node of 7a0581c4 saved the plain one in any cluster, and only forked directories had a mark.

**Fix.** A saved directory of that form counts as open only if its own records of the shards are the proof: each has a leader, and none is torn or in doubt. Otherwise it is read as a closed fork's, and opens by the usual proof, or when any node knows better.

| option | why not |
| --- | --- |
| A third rank for the old config, below the closed one. | The node would serve until it heard of the others. A fork whose forked nodes had all been replaced would stay open. |
| Close only if a saved record says "torn". | A node that joined while the torn shard had no leader has no such record. |
| Demand the proof anew of every upgraded cluster. | One shard without a leader would keep players from all others. |

**Cost.** A cluster that is no fork, and was torn or lacked a shard's leader at all its nodes, is closed after the upgrade. Nothing on its disks tells it from a fork. So a node takes `--even-if-torn ID`, which names the cluster, and so does not open a later fork that inherits the settings.

**Test.** The fixture `format-9b/torn-fork.tar.gz` was written by 7a0581c4. Without the fix, all three of its nodes opened.
