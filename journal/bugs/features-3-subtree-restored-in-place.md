# features-3: a subtree that is restored into its own cluster

2027-01-02 · backup and restore · current

## How it showed

A region was deleted, and restored from its backup. (a) The follow-ups within it were lost. (b) Those to another region were applied twice. (c) Dead letters
that had been kept since the backup were no longer listed.

| reproduction | before | after |
| --- | --- | --- |
| `features_restore_in_place` | fails: 50 of 3000 coins are there, and 0 dead letters | passes: 3000 of 3000 coins are there, and 0 dead letters |
| `features_restore_sends_again` | fails: 1000 coins were sent, and 1979 have arrived | passes: 1000 coins were sent, and 1000 have arrived |
| `features_restore_hides_dead_letters` | fails: 0 of the other 2 dead letters are listed | passes: 2 of the other 2 dead letters are listed |

## Cause

A deletion clears a context's state, and leaves its address's cells. (a) The receivers' retry records had floors above the restored follow-ups, which
therefore counted as done. (b) A receiver outside had forgotten its floor, so the follow-up was `expired`, got a new date, and ran again. (c) The backup's
tally of dead letters replaced the address's. The count of follow-ups and the bytes of orphaned tasks went the same way, and a restored task stood beside its own orphan.

## Fix

(a) Each restore draws an id. It is added to the client's name under which a restored follow-up is sent, and to that of each of the backup's records of
follow-ups. So exactly the backup's records say whether one has been applied. No record, late duplicate or late release of the undone history bears on it, even at an alias
outside the subtree. Ids add up, so a backup of a restored cluster can be restored in turn.

(b) A restored follow-up also has the backup's extent. Before each sending its next stop is held against that, and if it lies outside, the follow-up becomes a dead
letter with the code `restored`. This is decided when it is sent and not when it is imported, since a forwarding address or a name can lead out of the subtree, and a name can
lead back into it. An alias may always be asked. If it knows no such name, that too makes a dead letter, and not a rejection which the sender would refund.

(c) The three sums are derived from the cells that are stored. A restored task replaces its orphan, and a restored follow-up the dead letter that it has become since.

A restore is refused as `unsettled`, before it writes, while one of its addresses still has follow-ups to deliver. The command asks again for 10 s.

## Test

`one_that_is_restored_in_place_loses_and_repeats_no_follow_up` in `crates/cli/tests/commands/subtrees.rs`. In `crates/runtime/tests/api/restores.rs`:
`a_restored_task_replaces_the_orphan_that_its_deletion_left` and `a_subtree_replays_no_change_of_a_name_and_sends_by_name_only_within_itself`. Each fails without the fix.
The simulator's restores now have an id too, so every backup that it judges goes through the renaming.

## Cost

A follow-up's cell may end with one more field, and old cells decode as before. Backups have layout 4, so that an older release, which would ignore that field, refuses them.
A subtree's follow-ups to the outside wait for an operator, also in a new cluster. A record whose follow-up had ended just before the backup, and whose release was on its way,
is never released now: at most 128 for a pair of contexts, which change no answer.

## Considered and not done

Removing the old records in a first pass needs a walk over every address of the subtree, misses the floors at aliases, and lets late duplicates in. Refusing until the addresses are empty
would mean a wait of two retry windows, and discarding their dead letters.

## A second opinion

The three reproductions pass. The new guard `features_soak_in_place` deletes and restores a region of 14,000 contexts three times in its own cluster of five nodes, amid
moves and kills, with payments on their way by address, by name, after changes of owner and to another region. Each backup but the first is of a cluster that has been restored. No payment was lost or repeated.

Two things broke, and were mended: [a follow-up from outside was overwritten](follow-up-into-half-a-context.md), and [a restored floor was swept too soon](restored-floor-swept.md).

Two more were mended later: [restore-1 and restore-2](restore-1-restore-2-restore-3-unfinished-restores.md).
